#!/usr/bin/env python3
"""An oversize multicast frame must give one too-big event, whatever the number of peers.

vm1 sends 50 oversize non-IP broadcasts at once, on a network with 4 other hosts. --control sends
them to one VM.
"""

import collections
import contextlib
import json
import socket
import struct

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import run_isolated

HOST_COUNT = 5
FRAME_COUNT = 50


def run_test(is_control):
    fleet = DeviceFleet(
        HOST_COUNT,
        [format_vm(number, number, port="vhost-user") for number in range(1, HOST_COUNT + 1)],
    )
    fleet.start_hosts()
    subscriber = socket.socket(socket.AF_UNIX)
    subscriber.connect(f"{fleet.directory}/h1/run/events.sock")
    subscriber.settimeout(3)
    driver = connect_driver(fleet.get_socket_path(1, 1))
    header = bytes.fromhex(("020000000002" if is_control else "ff" * 6) + "02000000000188b6")
    for index in range(FRAME_COUNT):
        driver.send_frame((header + struct.pack("!I", index)).ljust(1700, b"x"))
    event_counts = collections.Counter()
    with contextlib.suppress(TimeoutError):
        for line in subscriber.makefile():
            event_counts[json.loads(line)["headers"]] += 1
    is_bug = len(event_counts) != FRAME_COUNT or event_counts.total() != FRAME_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: {event_counts.total()} events for {len(event_counts)} of "
          f"{FRAME_COUNT} frames; too_big is {fleet.get_host(1).get_counters().get('too_big')}")
    return int(is_bug)


run_isolated(run_test)
