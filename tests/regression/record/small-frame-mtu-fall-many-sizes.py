#!/usr/bin/env -S python3 -B
"""B7: every frame that a lasting fall of the MTU to 700 bytes drops must get a signal.

A guest sends 4,000 packets/s of 100 to 1,100 bytes over a round trip of 40 ms. With --control, they
have only 11 different sizes.
"""

import random
import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest

SIZE_STEP = 100 if "--control" in sys.argv else 1


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1,
                      paths=[{"delay_us": 20000}]).start()
    traffic = cluster.traffic
    generator = random.Random(1)
    traffic.add_stream("client", 4000,
                       lambda: ("web", 0, generator.randrange(100, 1101, SIZE_STEP)))
    time.sleep(0.7)
    cluster.add_rule({"mtu": 700, "icmp": True}, sources=["h0"], classes=["tenant", "control"])
    time.sleep(3)
    traffic.streams = []
    time.sleep(4)
    lost_count = len(traffic.sent) - len(
        {record.number for record in traffic.deliveries + traffic.signals})
    print(f"{'FAILED' if lost_count else 'PASSED'}: {lost_count} of {len(traffic.sent)} frames "
          f"were lost without a signal, and {len(traffic.signals)} got one")
    return int(lost_count != 0)


run_isolated(main)
