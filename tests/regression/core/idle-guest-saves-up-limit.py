#!/usr/bin/env python3
"""An idle guest must not save up its broadcast_limit_fps beyond the burst of 16 broadcasts.

Each guest sends one broadcast, is idle for IDLE_DURATION seconds, and sends a burst. With
--control it is idle for only 0.2 s."""
import contextlib
import time
import types

from core_setup import CoreFleet
from harness import SetupError, run_scenario

GUEST_COUNT = 8
LIMIT_FPS = 100
IDLE_DURATION = 8
BURST_FRAME_COUNT = 900
MAX_PASSED_COUNT = 300
EVERYONE = types.SimpleNamespace(mac=b"\xff" * 6, address=b"\xff" * 4)


def test_limit(fleet, is_control):
    host = fleet.add_next_host()
    guests = [
        fleet.add_vm(host, settings=f"broadcast_limit_fps = {LIMIT_FPS}")
        for _ in range(GUEST_COUNT)
    ]
    receiver = fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet()
    connections = [guest.open_socket() for guest in guests]
    receiver_socket = receiver.open_socket()
    # A change of a link makes the worker read its ports.
    time.sleep(2)
    for guest, connection in zip(guests, connections):
        connection.send(guest.build_udp_frame(EVERYONE, 1, b"first", 100))
        time.sleep(0.05)
    time.sleep(0.2 if is_control else IDLE_DURATION)
    for guest, connection in zip(guests, connections):
        frame = guest.build_udp_frame(EVERYONE, 1, b"burst", 100)
        for _ in range(BURST_FRAME_COUNT):
            connection.send(frame)
    counts = {guest.mac: 0 for guest in guests}
    receiver_socket.settimeout(1)
    with contextlib.suppress(TimeoutError):
        while True:
            frame = receiver_socket.recv(2048)
            if frame.startswith(b"burst", 42):
                counts[frame[6:12]] += 1
    if min(counts.values()) == 0:
        raise SetupError(f"a guest's burst did not arrive: {list(counts.values())}")
    return (
        max(counts.values()) > MAX_PASSED_COUNT,
        f"of each burst of {BURST_FRAME_COUNT} broadcasts, {list(counts.values())} passed",
    )


run_scenario(test_limit, CoreFleet)
