#!/usr/bin/env python3
"""A forced rollback that was withdrawn must not waive the path check of a later `stage` (ST7).

The fleet is contracted and h3 dies. `rollback legacy --force` waits for h3, and the operator
withdraws it with `stage switched --all`. UDP 4789 is then closed. Later the operator runs
`stage expanded --all` and evicts h3. With --control, the rollback has no --force.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario

INVENTORY = (format_host("h1", 1) + format_host("h2", 2) + format_host("h3", 3) +
             format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
             format_vm("vm2", "shop", "h2", 2))


def test_rollback(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(INVENTORY)
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait", "--connected")
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", timeout=40)
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    fleet.get_host("h3").kill_daemon()
    fleet.run_overlayctl("rollback", "legacy", *([] if is_control else ["--force"]))
    time.sleep(2)
    fleet.run_overlayctl("stage", "switched", "--all")
    fleet.underlay.set_rules("udp dport 4789 drop")
    time.sleep(3)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames are lost before the stage command")
    fleet.run_overlayctl("stage", "expanded", "--all")
    fleet.run_overlayctl("evict", "h3", "--wait")
    time.sleep(12)
    fleet.run_overlayctl("status")
    stages = [fleet.get_host_stage(name) for name in ("h1", "h2")]
    frame_count = count_delivered_frames(source, destination, timeout=8)
    return frame_count < 50, f"stages {stages}; {frame_count} of 50 frames were delivered"


run_scenario(test_rollback, ControlFleet)
