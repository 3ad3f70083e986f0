#!/usr/bin/env python3
"""A handover on a migration's old host must not lose the frames that the paused guest has not read.

The guest resumes on its new host just as the old host's overlayd hands over. With --crash, that
overlayd is killed and started instead. With --control, the guest resumes after the rejoin.
"""

import signal
import sys
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import (BROADCAST_MAC, SetupError, poll_until, run_scenario, wait_for_delivery,
                     wait_until)

FRAME_COUNT = 50
MOVE_COUNT = 6


def replace_daemon(host):
    """Returns just before the new process forwards."""
    if "--crash" in sys.argv:
        host.stop_daemon(signal.SIGKILL)
        host.start_daemon(waits=False)
        return
    log_size = host.log_path.stat().st_size
    host.start_daemon("--handover", waits=False)
    deadline = time.monotonic() + 20
    while b"requesting the freeze" not in host.log_path.read_bytes()[log_size:]:
        if time.monotonic() > deadline:
            raise SetupError("the new process has not requested the freeze within 20 s")
        time.sleep(0.0002)


def check_migration(fleet, is_control):
    mover, client, *neighbors = fleet.create_guests(1, 3, 1, 2)
    fleet.apply_guests(mover, client, *neighbors)
    fleet.adopt_hosts(*fleet.hosts)
    name = mover.port
    for index in range(MOVE_COUNT):
        new_host = fleet.hosts[(index + 1) % 2]
        fleet.run_overlayctl("vm", "move", name, new_host.name, "--wait")
        arrived = TapGuest(new_host, 100, mover.mac, f"arrival{index}")
        arrived.wait_for_arrival_port()
        wait_for_delivery(client, mover)
        for number in range(FRAME_COUNT):
            client.send_frame(mover.mac, number)
        time.sleep(0.3)
        old_process = mover.host.daemon
        replace_daemon(mover.host)
        if is_control:
            old_process.wait(20)
            wait_until(lambda: mover.host.get_status().get("is_connected"), "overlayd has rejoined")
            time.sleep(1.5)
        arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
        numbers = []
        if not poll_until(lambda: numbers.extend(arrived.read_sequence_numbers())
                          or len(numbers) >= FRAME_COUNT, 6):
            return True, f"in move {index + 1}, {len(numbers)} of {FRAME_COUNT} frames arrived"
        mover.stop_guest()
        mover = arrived
        fleet.run_overlayctl("wait", "--moves")
    return False, f"every frame arrived in {MOVE_COUNT} moves"


run_scenario(check_migration, AdoptionFleet)
