#!/usr/bin/env python3
"""K12: too-big events that wait for a subscriber must survive a restart, or be counted as lost.

vm1 sends 100 oversize non-IP frames, for which the event is the only signal. overlayd is stopped
with SIGTERM and started before a subscriber connects. --control hands over instead.
"""

import contextlib
import json
import signal
import socket
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import run_isolated

FRAME_COUNT = 100


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    driver = connect_driver(fleet.get_socket_path(1, 1))
    for _ in range(FRAME_COUNT):
        driver.send_frame(bytes.fromhex("02000000000202000000000188b6").ljust(1700, b"x"))
    time.sleep(2)
    if is_control:
        fleet.get_host(1).hand_over()
    else:
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
        fleet.get_host(1).start_daemon()
    event_count = lost_count = 0
    with socket.socket(socket.AF_UNIX) as subscriber, contextlib.suppress(TimeoutError):
        subscriber.connect(f"{fleet.directory}/h1/run/events.sock")
        subscriber.settimeout(2)
        for event in map(json.loads, subscriber.makefile()):
            event_count += event["type"] == "too_big"
            lost_count += event.get("count", 0)
    is_bug = event_count + lost_count < FRAME_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: for {FRAME_COUNT} frames, {event_count} events arrived "
          f"and {lost_count} were counted as lost")
    return int(is_bug)


run_isolated(run_test)
