#!/usr/bin/env python3
"""A sender that hears of a move from a peer must still reach the move's unmanaged host.

h1 lacks its controller for about 3 s. Meanwhile a VM to which its guest sends is moved cold from
h2 to the unmanaged h3. With --control, h1 keeps its controller. With --live, the VM instead moves
live from h3 to h2, and h1 lacks its controller from the arrival on.
"""

import sys
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

OBSERVATION_S = 15


def check_delivery(fleet, is_control):
    is_live = "--live" in sys.argv
    guests = fleet.create_guests(1, 2, 3, 3 if is_live else 2)
    sender, _, kernel_guest, mover = guests
    _, managed_host, kernel_host = fleet.hosts
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(sender.host, managed_host)
    wait_for_delivery(sender, mover)
    wait_for_delivery(sender, kernel_guest)
    if is_live:
        fleet.run_overlayctl("vm", "move", mover.port, managed_host.name, "--wait")
        moved = TapGuest(managed_host, 100, mover.mac, "vnet9")
        moved.wait_for_arrival_port()
    sender.host.run_shell(
        "nft add table ip outage; "
        "nft 'add chain ip outage input { type filter hook input priority 0; }'"
        + ("" if is_control else "; nft add rule ip outage input tcp sport 7400 drop"))
    mover.stop_guest()
    if is_live:
        moved.send_frame(BROADCAST_MAC, 0)
    else:
        fleet.run_overlayctl("vm", "move", mover.port, kernel_host.name, "--cold")
        moved = TapGuest(kernel_host, 100, mover.mac, "vnet9")
    for _ in range(8):
        count_delivered(sender, moved)
    sender.host.run_shell("nft delete table ip outage")
    fleet.run_overlayctl("--timeout", 30, "wait")
    kernel_host.run_adopt("sync")
    time.sleep(OBSERVATION_S)
    count = count_delivered(sender, kernel_guest)
    status = fleet.run_overlayctl("status").stdout.split("contracted")[1]
    return count != 20, (
        f"{OBSERVATION_S} s after h1 confirmed its tables, {count} of 20 frames reached a guest on "
        f"h3 that has not moved; status: {' '.join(status.split()[3:])}")


run_scenario(check_delivery, AdoptionFleet)
