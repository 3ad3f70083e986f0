#!/usr/bin/env python3
"""The frames in the old port's hfsc qdisc, 30 s of them, must follow a guest that migrates.

With --control, the shaper is tbf.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_for_delivery
from debian_kernel import run_on_debian_kernel

FRAME_COUNT = 300


def check_migration(fleet, is_control):
    mover, neighbor, _ = guests = fleet.create_guests(1, 1, 2)
    fleet.apply_guests(*guests)
    for host in fleet.hosts:
        host.start_daemon()
        host.run_adopt("take-over", "--clsact")
    mover.host.run_shell(
        "tc qdisc replace dev vnet1 root tbf burst 2k limit 1m rate 80kbit" if is_control else
        "tc qdisc replace dev vnet1 root handle 1: hfsc default 1; "
        "tc class add dev vnet1 parent 1: classid 1:1 hfsc sc rate 80kbit ul rate 80kbit")
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    wait_for_delivery(neighbor, mover)
    for number in range(FRAME_COUNT):
        neighbor.send_frame(mover.mac, number, frame_size=1000)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    numbers = []
    poll_until(lambda: numbers.extend(arrived.read_sequence_numbers())
               or len(numbers) >= FRAME_COUNT, 5)
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames followed the guest")


run_on_debian_kernel("sch_hfsc", "sch_tbf")
run_scenario(check_migration, AdoptionFleet)
