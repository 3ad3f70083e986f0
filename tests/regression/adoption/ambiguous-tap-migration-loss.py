#!/usr/bin/env python3
"""MV1: unread frames must follow a guest whose firewall bridge has two TAP devices.

Neither has the VM's fe address. With --control, the guest's has it.
"""

import time

from adoption_setup import AdoptionFleet, FirewalledGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery


def check_migration(fleet, is_control):
    client, = fleet.create_guests(3)
    mover = FirewalledGuest(fleet.hosts[0])
    mover.host.run_shell("ip tuntap add other0 mode tap; ip link set other0 master br900")
    if not is_control:
        mover.host.run_shell(f"ip link set {mover.port} address 02:00:00:00:00:07")
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, mover)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = FirewalledGuest(fleet.hosts[1])
    arrived.wait_for_arrival_port()
    error = mover.host.get_status()["error"]
    client.send_frame(mover.mac, 1)
    time.sleep(1)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    numbers = arrived.read_sequence_numbers()
    return numbers != [1], f"{len(numbers)} of 1 frames arrived; h1's error: {error!r}"


run_scenario(check_migration, AdoptionFleet)
