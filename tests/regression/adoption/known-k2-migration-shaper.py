#!/usr/bin/env python3
"""K2: a guest migrates while its old port's shaper has 3 s of frames. With --control, it has 0.3
s."""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 300


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    old_host, new_host, _ = fleet.hosts
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    old_host.run_shell(f"tc qdisc replace dev {mover.port} root tbf burst 2k limit 1m "
                       f"rate {'8mbit' if is_control else '800kbit'}")
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number, frame_size=1000)
    time.sleep(0.1)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(4)
    frame_count = len(set(arrived.read_sequence_numbers()))
    return frame_count != FRAME_COUNT, f"{frame_count} of {FRAME_COUNT} frames followed the guest"


run_scenario(check_migration, AdoptionFleet)
