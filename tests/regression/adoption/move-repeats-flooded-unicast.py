#!/usr/bin/env python3
"""A live move must not repeat the unicast frames that an unmanaged host floods to both hosts.

The VM moves from h1 to h2. The unmanaged h3 has `nolearning` and no entry for the VM, so it floods.
With --control, it keeps its entry.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 200


def check_unicast(fleet, is_control):
    mover, client, *neighbors = fleet.create_guests(1, 3, 1, 2)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client, *neighbors)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    client.host.run_adopt("sync")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    if not is_control:
        client.host.run_command("bridge", "fdb", "del", mover.mac, "dev", "vxlan100", "self")
    numbers = []
    for number in range(FRAME_COUNT):
        if number == FRAME_COUNT // 2:
            time.sleep(0.5)
            numbers += mover.read_sequence_numbers()
            mover.stop_guest()
            arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
            time.sleep(0.5)
        client.send_frame(mover.mac, number)
        time.sleep(0.005)
    time.sleep(1)
    numbers += arrived.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), (
        f"of {FRAME_COUNT} frames, {len(numbers) - len(set(numbers))} arrived twice and "
        f"{FRAME_COUNT - len(set(numbers))} were lost")


run_scenario(check_unicast, AdoptionFleet)
