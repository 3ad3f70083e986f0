#!/usr/bin/env -S python3 -B
"""Frames that are sent while their receiver restarts at once must be sent again, also without
loss_repair.

h1 gets SIGTERM and is started as soon as it has exited. With --control, it stays down for 0.5 s,
which is long enough for the sender's lanes to pause.
"""

import signal
import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest, get_time

RESTART_COUNT = 8


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1).start()
    cluster.check_ctl("stage", "switched", "--all", "--wait")
    traffic = cluster.traffic
    traffic.add_flow("client", "web", frames_per_s=2000)
    time.sleep(2)
    intervals = []
    for _ in range(RESTART_COUNT):
        cluster.kill_node("h1", signal.SIGTERM)
        exit_time = get_time()
        time.sleep(0.5 if "--control" in sys.argv else 0)
        cluster.start_node("h1")
        time.sleep(2)
        intervals.append((exit_time, get_time() - 0.5))
    traffic.streams = []
    time.sleep(2)
    counts = [traffic.count_frames("client", "web", *interval) for interval in intervals]
    lost_counts = [sent_count - delivered_count for sent_count, delivered_count in counts]
    is_broken = any(lost_counts)
    print(f"{'FAILED' if is_broken else 'PASSED'}: of the frames sent after each exit, "
          f"{lost_counts} were lost")
    return int(is_broken)


run_isolated(main)
