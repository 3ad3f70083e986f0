#!/usr/bin/env python3
"""A guest migrates while its old port's htb classes, as libvirt creates them, have 30 s of frames.

The frames must follow it in order, and the classes must keep their rates. With --control, the
port has no shaper.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_for_delivery

FRAME_COUNT = 300


def check_migration(fleet, is_control):
    mover, neighbor, _ = guests = fleet.create_guests(1, 1, 2)
    old_host, new_host = fleet.hosts
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    if not is_control:
        old_host.run_shell(
            "tc qdisc replace dev vnet1 root handle 1: htb default 2; "
            "tc class add dev vnet1 parent 1: classid 1:1 htb rate 80kbit ceil 80kbit; "
            "tc class add dev vnet1 parent 1:1 classid 1:2 htb rate 80kbit ceil 80kbit; "
            "tc qdisc add dev vnet1 parent 1:2 pfifo limit 1000"
        )
    classes = old_host.run_shell("tc class show dev vnet1")
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(neighbor, mover)
    for number in range(FRAME_COUNT):
        neighbor.send_frame(mover.mac, number, frame_size=1000)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    numbers = []

    def is_complete():
        numbers.extend(arrived.read_sequence_numbers())
        return (
            numbers == list(range(FRAME_COUNT))
            and old_host.run_shell("tc class show dev vnet1") == classes
        )

    return not poll_until(is_complete, 10), (
        f"{len(numbers)} of {FRAME_COUNT} frames followed the guest; the classes are "
        f"{old_host.run_shell('tc class show dev vnet1')!r}, expected {classes!r}"
    )


run_scenario(check_migration, AdoptionFleet)
