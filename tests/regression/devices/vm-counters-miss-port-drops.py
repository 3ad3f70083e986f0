#!/usr/bin/env python3
"""A frame that a vhost-user port discards must not count as received by the VM.

vm1 has no mergeable buffers and offers 1,530 bytes each, as Linux does at MTU 1500. vm2 sends
100 frames of 1,550 bytes, which fit the tunnel. --control sends 1,514-byte frames.
"""

import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import run_isolated

FRAME_COUNT = 100


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2, port="vhost-user")])
    fleet.start_hosts()
    receiver = connect_driver(fleet.get_socket_path(1, 1), receive_buffer_size=1530)
    sender = connect_driver(fleet.get_socket_path(2, 2))
    frame = bytes.fromhex("02000000000102000000000288b6").ljust(1514 if is_control else 1550, b"x")
    for _ in range(FRAME_COUNT):
        sender.send_frame(frame)
    time.sleep(2)
    received_count = len(receiver.receive_frames())
    port = fleet.get_host(1).get_status()["ports"][0]
    counters = port.get("counters", port)
    print(fleet.get_host(1).get_counters())
    is_correct = counters["received_frames"] == received_count
    print(f"{'OK' if is_correct else 'BUG'}: the guest got {received_count} of {FRAME_COUNT} "
          f"frames; status shows received_frames={counters['received_frames']} and "
          f"received_drops={counters['received_drops']}")
    return int(not is_correct)


run_isolated(run_test)
