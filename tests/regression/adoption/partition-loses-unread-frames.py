#!/usr/bin/env python3
"""Unread frames must follow a guest whose hypervisor exits while the move's hosts are partitioned.

The partition ends 2.5 s after the exit, within the move's timeout. With --control, there is none.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_for_delivery

FRAME_COUNT = 100
PARTITION_DURATION_S = 2.5


def check_migration(fleet, is_control):
    mover, neighbor, client = fleet.create_guests(1, 2, 3)
    fleet.apply_guests(mover, neighbor, client)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, mover)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(neighbor.host, 100, mover.mac, "vnet7")
    arrived.wait_for_arrival_port()
    time.sleep(1)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number)
        time.sleep(0.002)
    if not is_control:
        addresses = f"{{ {mover.host.address}, {arrived.host.address} }}"
        fleet.underlay.add_fault(f"ip saddr {addresses} ip daddr {addresses}")
    arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
    time.sleep(0.3)
    mover.stop_guest()
    time.sleep(PARTITION_DURATION_S)
    if not is_control:
        fleet.underlay.remove_faults()
    fleet.run_overlayctl("wait", "--moves")
    numbers = []
    poll_until(lambda: numbers.extend(arrived.read_sequence_numbers())
               or len(numbers) >= FRAME_COUNT, 5)
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames of the downtime arrived")


run_scenario(check_migration, AdoptionFleet)
