#!/usr/bin/env python3
"""Events that a slow subscriber has not read when it exits must be kept, or counted as lost.

vm1 sends 2,000 oversize non-IP frames. The only subscriber exits without having read any event, and
its successor connects a second later. --control has no first subscriber.
"""

import contextlib
import json
import socket
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import run_isolated

FRAME_COUNT = 2000


def connect_subscriber(fleet):
    subscriber = socket.socket(socket.AF_UNIX)
    subscriber.connect(f"{fleet.directory}/h1/run/events.sock")
    subscriber.settimeout(2)
    return subscriber


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    driver = connect_driver(fleet.get_socket_path(1, 1))
    with contextlib.nullcontext() if is_control else connect_subscriber(fleet):
        for _ in range(FRAME_COUNT):
            driver.send_frame(bytes.fromhex("02000000000202000000000188b6").ljust(1700, b"x"))
        time.sleep(1)
    time.sleep(1)
    event_count = lost_count = 0
    with contextlib.suppress(TimeoutError):
        for event in map(json.loads, connect_subscriber(fleet).makefile()):
            event_count += event["type"] == "too_big"
            lost_count += event.get("count", 0)
    is_bug = event_count + lost_count < FRAME_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: for {FRAME_COUNT} frames, {event_count} events arrived "
          f"and {lost_count} were counted as lost")
    return int(is_bug)


run_isolated(run_test)
