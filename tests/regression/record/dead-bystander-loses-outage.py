#!/usr/bin/env -S python3 -B
"""P7: another tenant's backlog for a dead host must not cost a pair the frames of a partition.

h2 is dead, and network blue sends it 22 Mbit/s. Network red sends 200 frames/s from h0 to h1
across a partition of 1 s. With --control, h2 stays alive.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import Guest, get_time

BACKLOG_FRAME_COUNT = 7500


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1"),
              Guest("source", "blue", 1, "h0"), Guest("sink", "blue", 2, "h2")]
    cluster = Cluster(3, {"red": "vni = 100", "blue": "vni = 200"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    if "--control" not in sys.argv:
        cluster.kill_node("h2")
    traffic.add_flow("source", "sink", frames_per_s=2000, ip_size=1400)
    deadline = get_time() + 5.5
    while len(traffic.sent) < BACKLOG_FRAME_COUNT:
        if get_time() > deadline:
            raise SetupError(f"source did not send {BACKLOG_FRAME_COUNT} frames within 5.5 s")
        time.sleep(0.05)
    traffic.add_flow("client", "web", frames_per_s=200)
    time.sleep(1)
    rule = cluster.add_partition(["h0"], ["h1"])
    time.sleep(1)
    cluster.remove_rule(rule)
    time.sleep(1)
    traffic.streams = []
    time.sleep(3)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of network "
          f"red's {sent_count} frames were lost")
    return int(is_broken)


run_isolated(main)
