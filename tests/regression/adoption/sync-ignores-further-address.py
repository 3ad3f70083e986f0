#!/usr/bin/env python3
"""A VM with a further address migrates, and an unmanaged peer then runs `sync`.

With --control, the guest also announces the further address, which QEMU's RARP does not.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

FURTHER_MAC = "02:00:00:00:aa:01"


def check_sync(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    old_host, new_host, unmanaged_host = fleet.hosts
    fleet.apply_entries(
        format_network(100),
        format_vm("client", client),
        format_vm("mover", mover, f'extra_macs = ["{FURTHER_MAC}"]'),
    )
    fleet.adopt_hosts(old_host, new_host)
    wait_for_delivery(mover, client)
    mover.send_frame(client.mac, 0, FURTHER_MAC)

    fleet.run_overlayctl("vm", "move", "mover", new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    mover.stop_guest()
    if is_control:
        arrived.send_frame(BROADCAST_MAC, 0, FURTHER_MAC)
    for _ in range(2):
        unmanaged_host.run_adopt("sync")
        time.sleep(2)
    counts = [count_delivered(client, arrived, 20, mac) for mac in (mover.mac, FURTHER_MAC)]
    return counts != [20, 20], (
        f"after two runs of sync, {counts[0]} of 20 frames reached the VM's "
        f"own address and {counts[1]} of 20 its further address"
    )


run_scenario(check_sync, AdoptionFleet)
