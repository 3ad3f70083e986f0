#!/usr/bin/env python3
"""K2: in a migration's downtime, a guest of the new host sends from an address that two VMs list.

With --control, only that guest lists the address.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FURTHER_MAC = "00:00:5e:00:01:07"


def check_migration(fleet, is_control):
    mover, master, backup = guests = fleet.create_guests(1, 2, 3)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    for guest in (master,) if is_control else (master, backup):
        fleet.run_overlayctl("vm", "set", guest.port, "--extra-macs", FURTHER_MAC, "--wait")
    fleet.run_overlayctl("vm", "move", mover.port, master.host.name, "--wait")
    arrived = TapGuest(master.host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(master, mover)
    for number in range(200):
        if number == 100:
            arrived.send_frame(BROADCAST_MAC, 0)
        master.send_frame(mover.mac, number, FURTHER_MAC)
        time.sleep(0.002)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    numbers = arrived.read_sequence_numbers()
    return numbers != list(range(200)), (
        f"{len(set(numbers))} of 200 frames arrived, "
        f"{'in' if numbers == sorted(numbers) else 'out of'} order"
    )


run_scenario(check_migration, AdoptionFleet)
