#!/usr/bin/env -S python3 -B
"""FR3: frames for a silent peer must wait for 6 s, or until the worker holds 16 MiB.

A guest sends 10 MB into a partition of under 5 s. With --control, it sends 5 MB.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import Guest, get_time

IP_SIZE = 1000
FRAMES_PER_SECOND = 5000
FRAME_COUNT = 5000 if "--control" in sys.argv else 10000


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("client", "web", frames_per_s=200, ip_size=IP_SIZE)
    time.sleep(1)
    rule = cluster.add_partition(["h0"], ["h1"])
    start_time = get_time()
    last_number = len(traffic.sent) + FRAME_COUNT
    traffic.add_stream("client", FRAMES_PER_SECOND,
                       lambda: ("web", 0, IP_SIZE) if len(traffic.sent) < last_number else None)
    while len(traffic.sent) < last_number or get_time() < start_time + 2:
        if get_time() > start_time + 4.5:
            raise SetupError(f"the guest did not send {FRAME_COUNT} frames within 4.5 s")
        time.sleep(0.01)
    cluster.remove_rule(rule)
    time.sleep(2)
    traffic.streams = []
    time.sleep(3)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          "frames were lost")
    return int(is_broken)


run_isolated(main)
