#!/usr/bin/env python3
"""An idle VRRP backup migrates to the adopted host of a client. The master does not move.

The master announces the shared address once a second, and the backup never sends from it. With
--control, the migrating VM does not list the address.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:01"
FRAME_COUNT = 400
ANNOUNCEMENT_INTERVAL_FRAMES = 200
ARRIVAL_FRAME_NUMBER = 40


def check_migration(fleet, is_control):
    client, master, backup = fleet.create_guests(1, 2, 3)
    shared_keys = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100),
        format_vm("client", client),
        format_vm("master", master, shared_keys),
        format_vm("backup", backup, "" if is_control else shared_keys),
    )
    fleet.adopt_hosts(*fleet.hosts)
    for guest in (master, backup):
        wait_for_delivery(client, guest)
    fleet.run_overlayctl("vm", "move", "backup", client.host.name, "--wait")
    arrived = TapGuest(client.host, 100, backup.mac, "vnet9")
    time.sleep(1.5)
    master.read_frames()
    for number in range(FRAME_COUNT):
        if number % ANNOUNCEMENT_INTERVAL_FRAMES == 0:
            master.send_frame(BROADCAST_MAC, FRAME_COUNT, source_mac=SHARED_MAC)
            time.sleep(0.1)
        if number == ARRIVAL_FRAME_NUMBER:
            backup.read_frames()
            arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
        client.send_frame(SHARED_MAC, number)
        time.sleep(0.005)
    time.sleep(1)
    lost_numbers = set(range(FRAME_COUNT)) - set(master.read_sequence_numbers())
    misdelivered_numbers = lost_numbers & set(arrived.read_sequence_numbers())
    return bool(lost_numbers), (
        f"the master missed {len(lost_numbers)} of {FRAME_COUNT} frames for {SHARED_MAC}; "
        f"the backup got {len(misdelivered_numbers)} of those"
    )


run_scenario(check_migration, AdoptionFleet)
