#!/usr/bin/env python3
"""K2: the frames in the `ifb` shaper of a migrating guest's port must arrive, and in order.

The guest sends 0.8 s of frames into the shaper, and then migrates. With --control, it stays.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 300


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    fleet.apply_guests(mover, client)
    mover.host.run_shell(
        "ip link add shaper0 up type ifb; "
        "tc qdisc replace dev shaper0 root tbf burst 2k limit 1m rate 3mbit; "
        f"tc qdisc add dev {mover.port} ingress; tc filter add dev {mover.port} ingress "
        "protocol all u32 match u32 0 0 action mirred egress redirect dev shaper0")
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(mover, client)
    for number in range(FRAME_COUNT):
        mover.send_frame(client.mac, number, frame_size=1000)
    time.sleep(0.1)
    if not is_control:
        arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
    time.sleep(5)
    numbers = [number for number in client.read_sequence_numbers() if number < FRAME_COUNT]
    return numbers != list(range(FRAME_COUNT)), f"{len(numbers)} of {FRAME_COUNT} frames arrived"


run_scenario(check_migration, AdoptionFleet)
