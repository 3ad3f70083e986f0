#!/usr/bin/env python3
"""MV1: arming a move must not cut off a guest that still runs on its old host.

The VM has a persistent TAP device on each host. Its guest first starts on h1 while overlayd
restarts, and migrates to h2. Then its move back to h1 is armed, and the guest stays on h2.
With --control, overlayd is live again before the guest starts.
"""

import fcntl
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

TUNSETPERSIST = 0x400454CB


def check_armed_move(fleet, is_control):
    mover, _, _, client = guests = fleet.create_guests(1, 1, 2, 3)
    first_host, second_host, _ = fleet.hosts
    fleet.apply_entries(format_network(100), *(format_vm(each.port, each) for each in guests))
    fleet.adopt_hosts(*fleet.hosts)
    mover.stop_guest()
    first_host.stop_daemon()
    if is_control:
        first_host.start_daemon()
    mover = TapGuest(first_host, 100, mover.mac, mover.port)
    fcntl.ioctl(mover.descriptor, TUNSETPERSIST, 1)
    time.sleep(1)
    mover.send_frame(BROADCAST_MAC, 0)
    if not is_control:
        first_host.start_daemon()
    wait_for_delivery(mover, client)

    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    migrated = TapGuest(second_host, 100, mover.mac, mover.port)
    migrated.wait_for_arrival_port()
    mover.stop_guest()
    migrated.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    wait_for_delivery(client, migrated)
    time.sleep(2)

    fleet.run_overlayctl("vm", "move", mover.port, "h1", "--wait")
    time.sleep(6)
    counts = count_delivered(client, migrated), count_delivered(migrated, client)
    has_finished = fleet.run_overlayctl(
        "--timeout", 1, "wait", "--moves", check=False).returncode == 0
    return counts != (20, 20), (
        f"6 s after `vm move`, {counts[0]} of 20 frames reached the guest on h2 and {counts[1]} "
        f"of 20 left it; the move has {'finished' if has_finished else 'not finished'}")


run_scenario(check_armed_move, AdoptionFleet)
