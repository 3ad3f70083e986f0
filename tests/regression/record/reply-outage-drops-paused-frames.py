#!/usr/bin/env -S python3 -B
"""An outage of only the return direction must not cost frames that the lease still covers.

Packets from h1 to h0 are dropped for 4 s, while a guest on h0 sends 7 MB/s to h1. The frames sent
after the lease has ended fit in hold_capacity_mib. With --control, the outage lasts 2 s.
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
    traffic.add_flow("client", "web", frames_per_s=5000, ip_size=1400)
    time.sleep(2)
    rule = cluster.add_partition(["h1"], ["h0"], is_two_way=False)
    time.sleep(2 if "--control" in sys.argv else 4)
    cluster.remove_rule(rule)
    time.sleep(2)
    traffic.streams = []
    time.sleep(4)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          "frames were lost")
    return int(is_broken)


run_isolated(main)
