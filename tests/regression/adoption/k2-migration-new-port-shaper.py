#!/usr/bin/env python3
"""K2: the frames of a migration's downtime must not overflow the new port's shaper.

Both ports are capped at 8 Mbit/s with 50 ms of queue. A client sends 4 Mbit/s during a downtime of
0.3 s. With --control, the guest stays on its old port.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 150


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    for guest in (mover, arrived):
        guest.host.run_shell(
            f"tc qdisc replace dev {guest.port} root tbf burst 10k latency 50ms rate 8mbit")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number, frame_size=1000)
        time.sleep(0.002)
    if not is_control:
        arrived.send_frame(BROADCAST_MAC, 0)
    time.sleep(4)
    frame_count = len(set((mover if is_control else arrived).read_sequence_numbers()))
    return frame_count != FRAME_COUNT, f"{frame_count} of {FRAME_COUNT} frames reached the guest"


run_scenario(check_migration, AdoptionFleet)
