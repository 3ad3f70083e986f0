#!/usr/bin/env python3
"""FR2, PT3: a TAP device in its guest's namespace must queue frames while overlayd is down.

overlayd runs as root and without systemd. With --control, the guest sends after the restart.
"""
import contextlib
import signal
import time

from core_setup import CoreFleet
from harness import run_scenario, run_shell

FRAME_COUNT = 100


def test_restart(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    host = source.host
    # The other host's namespace serves as the guest's.
    host.run_shell(f"ip link set {source.interface} netns {destination.host.name}")
    run_shell(f"ip -n {destination.host.name} link set {source.interface} up")
    source.host = destination.host
    sender, receiver = source.open_socket(), destination.open_socket()
    receiver.settimeout(2)
    time.sleep(2)
    host.stop_daemon(signal.SIGTERM, timeout_s=20)
    if is_control:
        host.start_daemon()
        time.sleep(1)
    frame = source.build_udp_frame(destination, 1000, b"restart", 100)
    for _ in range(FRAME_COUNT):
        sender.send(frame)
    if not is_control:
        host.start_daemon()
    count = 0
    with contextlib.suppress(TimeoutError):
        while count < FRAME_COUNT:
            count += receiver.recv(2048) == frame
    return count != FRAME_COUNT, f"{count} of {FRAME_COUNT} frames arrived"


run_scenario(test_restart, CoreFleet)
