#!/usr/bin/env python3
"""A VM with a further address becomes the gateway while a receiver's host has no controller.

It sends non-IP multicast, such as IS-IS hellos, from that address. With --control, the receiver's
host stays connected.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import Guest

EXTRA_MAC = bytes.fromhex("060000000001")
GROUP_MAC = bytes.fromhex("0180c2000014")
FRAME_COUNT = 20


def count_delivered(cluster, sender):
    frame = (GROUP_MAC + EXTRA_MAC + b"\x88\xb6").ljust(64, b"\0")
    cluster.traffic.unknown_frames.clear()
    for _ in range(FRAME_COUNT):
        with sender.io_lock:
            sender.device.try_send_frame(frame)
        time.sleep(0.01)
    time.sleep(1)
    return sum(text == frame.hex() for _, _, text in cluster.traffic.unknown_frames)


def main():
    sender = Guest("sender", "red", 1, "h0", extra_macs=[EXTRA_MAC.hex(":")])
    guests = [sender, Guest("receiver", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1).start()
    if count_delivered(cluster, sender) != FRAME_COUNT:
        raise SetupError("the multicast is not delivered before the change")
    if "--control" not in sys.argv:
        cluster.add_partition(["h1"], cluster.controller_names)
    sender.settings["is_gateway"] = True
    cluster.apply_inventory()
    time.sleep(1)
    delivered_count = count_delivered(cluster, sender)
    print(f"after the change, the receiver got {delivered_count} of {FRAME_COUNT} frames")
    return int(delivered_count != FRAME_COUNT)


run_isolated(main)
