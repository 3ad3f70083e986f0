#!/usr/bin/env python3
"""MV1: unread frames must follow a guest whose TAP descriptor has passed to another process.

The first process exits while the move is armed. With --control, it keeps running.
"""

import subprocess
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 100


def check_migration(fleet, is_control):
    mover, neighbor, client = fleet.create_guests(1, 2, 3)
    fleet.apply_guests(mover, neighbor, client)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, mover)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(neighbor.host, 100, mover.mac, "vnet7")
    arrived.wait_for_arrival_port()
    hypervisor = mover.host.start_process(
        "command",
        "cat", stdin=subprocess.PIPE, pass_fds=[mover.descriptor])
    time.sleep(1)
    if not is_control:
        mover.stop_guest()
    time.sleep(3)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number)
        time.sleep(0.002)
    arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    hypervisor.communicate()
    numbers = arrived.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames of the downtime arrived")


run_scenario(check_migration, AdoptionFleet)
