#!/usr/bin/env python3
"""MV1: a migration must lose no frame in the shapers around a guest's firewall bridge.

On both hosts, the veth port and the TAP device have a tbf. The old ones hold seconds of frames, and
the new ones hold 20 frames. With --control, there is no shaper.
"""

import time

from adoption_setup import AdoptionFleet, FirewalledGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 300


def check_migration(fleet, is_control):
    client, = fleet.create_guests(3)
    mover = FirewalledGuest(fleet.hosts[0])
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = FirewalledGuest(fleet.hosts[1])
    arrived.wait_for_arrival_port()
    for guest, limit in () if is_control else ((mover, "1m"), (arrived, "20k")):
        for device, rate in ((guest.bridge_port, "800kbit"), (guest.port, "400kbit")):
            guest.host.run_shell(
                f"tc qdisc replace dev {device} root tbf burst 2k limit {limit} rate {rate}")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number, frame_size=1000)
    time.sleep(0.1)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(4)
    numbers = arrived.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), f"{len(numbers)} of {FRAME_COUNT} frames arrived"


run_scenario(check_migration, AdoptionFleet)
