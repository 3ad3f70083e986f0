#!/usr/bin/env python3
"""MV1, AD19: the unread frames of a guest behind a firewall bridge must follow it in a migration.

That bridge has a second TAP device. With --control, the guest is on the adopted bridge itself.
"""

import time

from adoption_setup import ARRIVAL_QUEUE_LENGTH, AdoptionFleet, FirewalledGuest, TapGuest
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_for_delivery

GUEST_MAC = "52:54:00:00:00:07"
# Exceeds a TAP device's default txqueuelen.
FRAME_COUNT = 1500


def check_migration(fleet, is_control):
    def start_guest(host):
        if is_control:
            return TapGuest(host, 100, GUEST_MAC, "vnet7")
        host.run_shell("ip tuntap add other0 mode tap")
        guest = FirewalledGuest(host, GUEST_MAC)
        host.run_shell("ip link set other0 master br900")
        return guest

    first_neighbor, second_neighbor, client = fleet.create_guests(1, 2, 3)
    mover = start_guest(first_neighbor.host)
    fleet.apply_guests(first_neighbor, second_neighbor, client, mover)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, mover)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = start_guest(second_neighbor.host)
    poll_until(lambda: f"qlen {ARRIVAL_QUEUE_LENGTH}" in arrived.host.run_shell(
        "ip link show dev vnet7"), 20)
    time.sleep(1)
    error = mover.host.get_status()["error"]
    for number in range(FRAME_COUNT):
        client.send_frame(GUEST_MAC, number)
        time.sleep(0.0005)
    arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    numbers = arrived.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames of the downtime arrived; h1's error: {error!r}")


run_scenario(check_migration, AdoptionFleet)
