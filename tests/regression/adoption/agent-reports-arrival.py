#!/usr/bin/env python3
"""A live move to an unmanaged host keeps the guest reachable before and after its migration.

The VM moves from the adopted h1 to h3, whose agent reports the arrival. Its clients are on h1, the
adopted h2, and h3. With --control, h1 is unmanaged too.
"""

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery
from agents import start_agent


def check_migration(fleet, is_control):
    mover, *clients = fleet.create_guests(1, 1, 2, 3)
    old_host, other_host, new_host = fleet.hosts
    fleet.apply_guests(mover, *clients)
    fleet.adopt_hosts(*([other_host] if is_control else [old_host, other_host]))
    for host in [old_host, new_host]:
        if host.get_owner() == "kernel":
            start_agent(fleet, host)
    for client in clients:
        wait_for_delivery(client, mover)

    def count_frames(guest):
        return [count_delivered(*pair) for client in clients
                for pair in ((client, guest), (guest, client))]

    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    precopy_counts = count_frames(mover)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves", "--timeout", 20)
    mover.stop_guest()
    counts = count_frames(arrived)
    return precopy_counts + counts != [20] * 12, (
        f"of 20 frames to and from each client, {precopy_counts} arrived before the migration and "
        f"{counts} after it")


run_scenario(check_migration, AdoptionFleet)
