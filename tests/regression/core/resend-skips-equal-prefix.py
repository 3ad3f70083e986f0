#!/usr/bin/env python3
"""After a fence, the undelivered frames must be sent again, also if they differ only after their
first 128 bytes. With --control the sequence number lies within those bytes."""
import contextlib
import struct
import threading
import time

from core_setup import CoreFleet
from harness import SetupError, run_scenario

FRAME_COUNT = 15000
FRAME_RATE = 5000
PAYLOAD_OFFSET = 42


def test_resend(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    prefix = bytes(0 if is_control else 100)
    source_socket, destination_socket = source.open_socket(), destination.open_socket()
    start_time = time.monotonic()
    for number in range(FRAME_COUNT):
        source_socket.send(
            source.build_udp_frame(destination, 1, prefix + struct.pack("!I", number), 400)
        )
        time.sleep(max(0, start_time + number / FRAME_RATE - time.monotonic()))
        if number == FRAME_RATE:
            threading.Thread(target=fleet.underlay.set_rules, args=("udp dport 6081 drop",)).start()
    destination_socket.settimeout(2)
    numbers = set()
    with contextlib.suppress(TimeoutError):
        while True:
            numbers.update(
                struct.unpack_from(
                    "!I", destination_socket.recv(2048), PAYLOAD_OFFSET + len(prefix)
                )
            )
    counters = source.host.get_counters()
    if not counters.get("fences"):
        raise SetupError("no path was fenced")
    lost = sorted(set(range(FRAME_COUNT)) - numbers)
    return (
        bool(lost),
        f"{len(lost)} of {FRAME_COUNT} frames were lost, and {counters.get('resent', 0)} resent",
    )


run_scenario(test_resend, CoreFleet)
