#!/usr/bin/env python3
"""K8: a live move must not lose the frames to and from an unmanaged host before its next `sync`.

The VM moves from h1 to h2. The unmanaged h3 runs `sync` 3 s after the arrival, as it may with
`--interval 5`. With --control, h3 is adopted.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 300


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts[:3 if is_control else 2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    client.host.run_adopt("sync")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number)
        arrived.send_frame(client.mac, number)
        time.sleep(0.01)
    client.host.run_adopt("sync")
    time.sleep(2)
    lost_counts = [len(set(range(FRAME_COUNT)) - set(guest.read_sequence_numbers()))
                   for guest in (arrived, client)]
    wait_for_delivery(client, arrived)
    return any(lost_counts), (f"of {FRAME_COUNT} frames each, {lost_counts[0]} to the VM and "
                              f"{lost_counts[1]} from it were lost")


run_scenario(check_migration, AdoptionFleet)
