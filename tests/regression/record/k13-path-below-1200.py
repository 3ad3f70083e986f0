#!/usr/bin/env -S python3 -B
"""K13: a 1,100-byte packet on a 1,000-byte path must get a signal. --control keeps the MTU."""

import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1).start()
    if "--control" not in sys.argv:
        cluster.add_rule({"mtu": 1000, "icmp": True}, classes=["tenant", "control"])
    traffic = cluster.traffic
    traffic.add_flow("client", "web", 20, ip_size=1100)
    time.sleep(5)
    traffic.streams = []
    time.sleep(7)
    lost_count = len(traffic.sent) - len(
        {record.number for record in traffic.deliveries + traffic.signals}
    )
    print(
        f"{'FAILED' if lost_count else 'PASSED'}: {lost_count} of {len(traffic.sent)} frames were "
        "lost without a signal"
    )
    return int(bool(lost_count))


run_isolated(main)
