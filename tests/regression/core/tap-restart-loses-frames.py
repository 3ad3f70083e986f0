#!/usr/bin/env python3
"""FR2, PT3: what the guest of a `tap` port sends while overlayd is down must be delivered.

The sender's overlayd ends by SIGTERM, by SIGKILL, and by SIGTERM with a stopped device keeper. The
guest sends before the next one starts. With --control, it sends afterwards.
"""
import contextlib
import os
import signal
from pathlib import Path

from core_setup import CoreFleet
from harness import poll_until, run_scenario

FRAME_COUNT = 100


def stop_keepers():
    # The fleet has its own PID namespace.
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().strip() == "overlay-devices":
                os.kill(int(path.parent.name), signal.SIGSTOP)


def test_restart(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    sender, receiver = source.open_socket(), destination.open_socket()
    receiver.settimeout(5)
    host = source.host
    for name, signal_number, is_keeper_stopped in (
        ("SIGTERM", signal.SIGTERM, False),
        ("SIGKILL", signal.SIGKILL, False),
        ("SIGTERM with a stopped keeper", signal.SIGTERM, True),
    ):
        frames = [source.build_udp_frame(destination, 1000, f"{name} {index}".encode(), 100)
                  for index in range(FRAME_COUNT)]
        if is_keeper_stopped:
            stop_keepers()
        host.stop_daemon(signal_number, timeout_s=20)
        if is_control:
            host.start_daemon()
        for frame in frames:
            sender.send(frame)
        if not is_control:
            host.start_daemon()
        received = []
        with contextlib.suppress(TimeoutError):
            while len(received) < FRAME_COUNT:
                if (frame := receiver.recv(2048))[6:12] == source.mac:
                    received.append(frame)
        if received != frames:
            return True, f"{len(received)} of {FRAME_COUNT} frames arrived after {name}"
    host.stop_daemon(signal.SIGTERM, timeout_s=20)
    is_released = poll_until(
        lambda: "NO-CARRIER" in host.run_shell(f"ip link show {source.interface}"), 20
    )
    return not is_released, f"no frame was lost; the device was released later: {is_released}"


run_scenario(test_restart, CoreFleet)
