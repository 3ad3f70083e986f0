#!/usr/bin/env -S python3 -B
"""K27: frames that are sent into an outage of 50 ms must be sent again.

With --control, the outage lasts 1 s, which is long enough for the lanes to pause.
"""

import sys
import time

from harness import run_isolated
from record_setup import start_repairing_pair
from recorded_traffic import Guest


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = start_repairing_pair(guests)
    traffic = cluster.traffic
    traffic.add_flow("client", "web", frames_per_s=500)
    time.sleep(1)
    for _ in range(3):
        rule = cluster.add_partition(["h0"], ["h1"])
        time.sleep(1 if "--control" in sys.argv else 0.05)
        cluster.remove_rule(rule)
        time.sleep(1.5)
    traffic.streams = []
    time.sleep(3)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          "frames were lost in 3 outages")
    return int(is_broken)


run_isolated(main)
