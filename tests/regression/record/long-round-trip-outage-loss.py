#!/usr/bin/env -S python3 -B
"""Frames that a brief outage drops must be sent again on a pair with a long round trip.

The round trip is 300 ms, and each outage drops about 400 frames of one flow. With --control, the
round trip is 20 ms. With --distant, it is 600 ms, and the flow has 200 frames/s.
"""

import sys
import time

from harness import run_isolated
from record_setup import start_repairing_pair
from recorded_traffic import Guest

OUTAGE_COUNT = 3


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = start_repairing_pair(guests)
    is_distant = "--distant" in sys.argv
    delay_us = 10_000 if "--control" in sys.argv else 300_000 if is_distant else 150_000
    cluster.add_rule(
        {"extra_delay_us": delay_us}, sources=["h0"], destinations=["h1"], both_directions=True
    )
    traffic = cluster.traffic
    traffic.add_flow("client", "web", frames_per_s=100)
    time.sleep(4)
    traffic.add_flow("client", "web", frames_per_s=100 if is_distant else 5000)
    time.sleep(2)
    for _ in range(OUTAGE_COUNT):
        rule = cluster.add_partition(["h0"], ["h1"], is_two_way=False)
        time.sleep(0.08)
        cluster.remove_rule(rule)
        time.sleep(2.5)
    traffic.streams = []
    time.sleep(3)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          f"frames were lost in {OUTAGE_COUNT} outages")
    return int(is_broken)


run_isolated(main)
