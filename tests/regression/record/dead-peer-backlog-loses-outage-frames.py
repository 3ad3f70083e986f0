#!/usr/bin/env -S python3 -B
"""FR3: one tenant's backlog for a dead host must not cost another tenant's paused frames.

A guest sends 20 MB/s to a host that has died. 5 s later, its host is partitioned from a third one
for 2.5 s, in which another tenant sends 12 MB. With --control, no host dies.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import Guest, get_time, start_thread

BULK_FRAMES_PER_SECOND = 14000
BULK_FRAME_SIZE = 1414
FRAMES_PER_SECOND = 6000
IP_SIZE = 800


def send_bulk_frames(source, destination, end_time, sent_counts):
    frame = (destination.mac + source.mac + b"\x88\xb6").ljust(BULK_FRAME_SIZE, b"\0")
    start_time = get_time()
    while (now := get_time()) < end_time:
        due_count = int((now - start_time) * BULK_FRAMES_PER_SECOND) - sent_counts[0]
        with Guest.io_lock:
            for _ in range(min(due_count, 200)):
                sent_counts[0] += source.device.try_send_frame(frame)
        time.sleep(0.002)


def main():
    source, sink = Guest("bulk", "blue", 3, "h0"), Guest("sink", "blue", 4, "h2")
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1"), source, sink]
    cluster = Cluster(3, {"red": "vni = 100", "blue": "vni = 200"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("client", "web", frames_per_s=200, ip_size=IP_SIZE)
    traffic.add_flow("bulk", "sink", ip_size=BULK_FRAME_SIZE - 14)
    time.sleep(1)
    if "--control" not in sys.argv:
        cluster.kill_node("h2")
    sent_counts = [0]
    start_thread(send_bulk_frames, source, sink, get_time() + 9, sent_counts)
    time.sleep(5)
    rule = cluster.add_partition(["h0"], ["h1"])
    traffic.add_flow("client", "web", frames_per_s=FRAMES_PER_SECOND, ip_size=IP_SIZE)
    time.sleep(2.5)
    bulk_count = sent_counts[0]
    traffic.streams = traffic.streams[:2]
    cluster.remove_rule(rule)
    time.sleep(2)
    traffic.streams = []
    time.sleep(3)
    sent_count, delivered_count = traffic.count_frames("client", "web")
    if bulk_count < 7 * BULK_FRAMES_PER_SECOND:
        raise SetupError(f"the bulk guest sent only {bulk_count} frames in 7.5 s")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          f"frames were lost, with {len(traffic.signals)} too-big signals")
    return int(is_broken)


run_isolated(main)
