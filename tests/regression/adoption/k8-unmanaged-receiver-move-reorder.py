#!/usr/bin/env python3
"""K8: a live move must keep the order of the VM's frames to an unmanaged host.

The VM moves from h1 to h2 while it sends to the unmanaged h3. The path from h1 to h3 takes 80 ms,
and the downtime is 20 ms. h3's VXLAN device has `nolearning`, without which it drops the later
frames. With --control, h3 is adopted.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery
from delay_line import DelayLine

FRAME_COUNT = 200


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts[:3 if is_control else 2])
    DelayLine(mover.host, client.host, lambda packet: 0.08)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(mover, client)
    for number in range(FRAME_COUNT):
        if number == FRAME_COUNT // 2:
            time.sleep(0.02)
            arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
        (mover if number < FRAME_COUNT // 2 else arrived).send_frame(client.mac, number)
        time.sleep(0.002)
    time.sleep(3)
    numbers = [number for number in client.read_sequence_numbers() if number < FRAME_COUNT]
    reordered_count = sum(number < max(numbers[:index + 1]) for index, number in enumerate(numbers))
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames arrived, {reordered_count} after a later one")


run_scenario(check_migration, AdoptionFleet)
