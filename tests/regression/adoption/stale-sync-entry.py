#!/usr/bin/env python3
"""After `take-over`, a remote VM is removed and two VMs take its address as a shared further one.

With --control, they share an address that no VM had before.
"""

from adoption_setup import AdoptionFleet
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery


def check_shared_address(fleet, is_control):
    master, neighbor, backup, client, retired = guests = fleet.create_guests(1, 1, 2, 2, 2)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, master)
    retired.stop_guest()
    fleet.run_overlayctl("vm", "remove", retired.port, "--wait")
    shared_mac = "52:54:00:00:00:77" if is_control else retired.mac
    for guest in (backup, master):
        fleet.run_overlayctl("vm", "set", guest.port, "--extra-macs", shared_mac, "--wait")
    count_delivered(master, client, 3, BROADCAST_MAC, source_mac=shared_mac)
    counts = [count_delivered(sender, master, 20, shared_mac) for sender in (client, neighbor)]
    return counts != [20, 20], (
        f"the shared address got {counts[0]} of 20 frames from a remote and "
        f"{counts[1]} of 20 from a local guest"
    )


run_scenario(check_shared_address, AdoptionFleet)
