#!/usr/bin/env -S python3 -B
"""Frames that a partition drops must be sent again, even if the receiver restarts meanwhile.

With --control, nothing restarts.
"""

import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("client", "web", frames_per_s=200)
    time.sleep(1)
    rule = cluster.add_partition(["h0"], ["h1"])
    time.sleep(1)
    traffic.streams = []
    if "--control" not in sys.argv:
        cluster.kill_node("h1")
        cluster.start_node("h1")
    cluster.remove_rule(rule)
    time.sleep(3)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          "frames were lost")
    return int(is_broken)


run_isolated(main)
