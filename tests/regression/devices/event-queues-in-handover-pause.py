#!/usr/bin/env python3
"""Unread too-big events must not lengthen a handover's pause for other tenants.

16 subscribers of h1's event stream do not read. vm3 sends 14,000 oversize non-IP frames, which fill
their queues, and then stops. h1 is handed over twice. --control sends no oversize frame.
"""

import socket
import time

from devices_setup import DatagramStream, DeviceFleet, connect_driver, count_ping_replies, format_vm
from harness import SetupError, run_isolated

SUBSCRIBER_COUNT = 16
FRAME_COUNT = 14000
# The promise is 10 ms. The rest is a margin for a loaded machine.
MAX_DELAY_MS = 60


def measure_handover_delay(fleet):
    stream = DatagramStream(1, 2)
    time.sleep(0.3)
    fleet.get_host(1).hand_over()
    time.sleep(0.3)
    return stream.finish_stream()["max_delay_ms"]


def run_test(is_control):
    fleet = DeviceFleet(
        2,
        [
            format_vm(1, 1), format_vm(2, 2), format_vm(3, 1, "b", "vhost-user"),
            format_vm(4, 2, "b"),
        ],
    )
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    subscribers = [socket.socket(socket.AF_UNIX) for _ in range(SUBSCRIBER_COUNT)]
    for subscriber in subscribers:
        subscriber.connect(f"{fleet.directory}/h1/run/events.sock")
    driver = connect_driver(fleet.get_socket_path(3, 1))
    frame = bytes.fromhex("02000000000402000000000388b6").ljust(1000 if is_control else 1700, b"x")
    for index in range(FRAME_COUNT):
        driver.send_frame(frame)
        if index % 100 == 0:
            time.sleep(0.005)
    time.sleep(1)
    delays_ms = [measure_handover_delay(fleet) for _ in range(2)]
    is_bug = min(delays_ms) > MAX_DELAY_MS
    print(f"{'BUG' if is_bug else 'OK'}: the other tenant's longest delays: {delays_ms} ms")
    return int(is_bug)


run_isolated(run_test)
