#!/usr/bin/env python3
"""MV1: a move must not lose an unmanaged host's broadcasts that have identical contents.

The VM moves from h1 to h2, and neither has another VM. A guest of the unmanaged h3 repeats one
broadcast every 50 ms while h3 runs `sync`. With --control, each broadcast has its own number.
"""

import threading
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 60


def check_broadcasts(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    old_host, new_host, unmanaged_host = fleet.hosts
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(old_host, new_host)
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    unmanaged_host.run_adopt("sync")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    mover.read_frames()
    arrived.send_frame(BROADCAST_MAC, 0)
    wait_for_delivery(client, arrived)
    sync_timer = threading.Timer(1, unmanaged_host.run_adopt, ["sync"])
    sync_timer.start()
    for number in range(FRAME_COUNT):
        client.send_frame(BROADCAST_MAC, number if is_control else 0)
        time.sleep(0.05)
    sync_timer.join()
    time.sleep(1)
    received_count = len(arrived.read_sequence_numbers())
    return received_count != FRAME_COUNT, f"{received_count} of {FRAME_COUNT} broadcasts arrived"


run_scenario(check_broadcasts, AdoptionFleet)
