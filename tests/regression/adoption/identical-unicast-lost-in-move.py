#!/usr/bin/env python3
"""A live move must not lose an unmanaged host's unicast frames because they are identical.

The VM moves from h1 to h2. The unmanaged h3 floods nothing, and learns the new location from the
guest's first frame. With --control, the frames are numbered.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 600


def check_unicast(fleet, is_control):
    mover, client, *neighbors = fleet.create_guests(1, 3, 1, 2)
    fleet.apply_guests(mover, client, *neighbors)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    client.host.run_adopt("sync")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    for number in range(FRAME_COUNT):
        if number == FRAME_COUNT // 2:
            arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
        client.send_frame(mover.mac, number if is_control else 0)
        time.sleep(0.001)
    time.sleep(2)
    count = len(arrived.read_sequence_numbers())
    return count != FRAME_COUNT, f"{count} of {FRAME_COUNT} frames arrived"


run_scenario(check_unicast, AdoptionFleet)
