#!/usr/bin/env python3
"""SZ6: an event must not be reported again after a handover to the previous release and back.

100 events wait for a subscriber across a restart. The host hands over to the overlayd that
RELEASE_0_3_0 has, a subscriber reads them, and the host restarts as this build.
With --control, the handover is to this build.
"""
import contextlib
import json
import os
import signal
import socket
import time
from pathlib import Path

from fleet import SetupError, run_test

FRAME_COUNT = 100


def count_events(host):
    event_count = 0
    with socket.socket(socket.AF_UNIX) as subscriber, contextlib.suppress(TimeoutError):
        subscriber.connect(f"{host.runtime_directory}/events.sock")
        subscriber.settimeout(3)
        for event in map(json.loads, subscriber.makefile()):
            event_count += event.get("count", 1)
    return event_count


def check_events(fleet, is_control):
    previous_build = Path(os.environ["RELEASE_0_3_0"]).resolve() / "overlayd"
    sender, receiver = (fleet.add_vm(fleet.add_host()) for _ in range(2))
    fleet.start_fleet()
    host, connection = sender.host, sender.open_socket()
    for _ in range(FRAME_COUNT):
        connection.send((receiver.mac + sender.mac + b"\x88\xb6").ljust(1700, b"x"))
    time.sleep(2)
    host.stop_daemon(signal.SIGTERM)
    host.start_daemon()
    if host.hand_over(build="overlayd" if is_control else previous_build) != 0:
        raise SetupError("the handover failed")
    if (first_count := count_events(host)) != FRAME_COUNT:
        raise SetupError(f"{first_count} of {FRAME_COUNT} events arrived after the handover")
    host.stop_daemon(signal.SIGTERM)
    host.start_daemon()
    repeated_count = count_events(host)
    return repeated_count != 0, f"{repeated_count} of {FRAME_COUNT} events were reported again"


run_test(check_events)
