#!/usr/bin/env -S python3 -B
"""B7: a frame of 577 to 1,200 bytes that a brief MTU dip drops must get a suspected event.

A path with a round trip of 40 ms falls to 1,000 bytes for 300 ms, under packets of 100 and 1,100
bytes. --control has the same dip to 1,300 bytes, under packets of 100 and 1,400 bytes.
"""

import itertools
import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest

PATH_MTU = 1300 if "--control" in sys.argv else 1000


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1,
                      paths=[{"delay_us": 20000}]).start()
    traffic = cluster.traffic
    sizes = itertools.cycle([PATH_MTU + 100, 100, 100, 100])
    traffic.add_stream("client", 400, lambda: ("web", 0, next(sizes)))
    time.sleep(2)
    for _ in range(3):
        rule = cluster.add_rule({"mtu": PATH_MTU, "icmp": True}, sources=["h0"])
        time.sleep(0.3)
        cluster.remove_rule(rule)
        time.sleep(3)
    traffic.streams = []
    time.sleep(3)
    lost_count = len(traffic.sent) - len(
        {record.number for record in traffic.deliveries + traffic.signals})
    print(f"{'FAILED' if lost_count else 'PASSED'}: {lost_count} of {len(traffic.sent)} frames "
          f"were lost without a signal, and {len(traffic.signals)} got one")
    return int(lost_count != 0)


run_isolated(main)
