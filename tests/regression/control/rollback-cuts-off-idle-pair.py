#!/usr/bin/env python3
"""A rollback must not cut off an idle pair whose VXLAN is filtered, also in a large network.

The network spans 66 hosts, of which only h1 and h3 run. With --control, it spans 3.
"""

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import run_scenario


def test_rollback(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_network("shop", 100) + "".join(
        format_host(f"h{number}", number) + format_vm(f"vm{number}", "shop", f"h{number}", number)
        for number in range(1, 4 if is_control else 67)))
    for number in (1, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("stage", "switched", "--hosts", "h1,h3", "--wait")
    fleet.underlay.set_rules("udp dport 4789 drop")
    fleet.run_overlayctl("rollback", "legacy", "--wait", "--skip-absent", check=False, timeout=7)
    stages = [fleet.get_host_stage(name) for name in ("h1", "h3")]
    frame_count = count_delivered_frames(Guest("vm1", 1), Guest("vm3", 3), timeout=4)
    return frame_count != 50, f"{frame_count} of 50 frames arrived at the stages {stages}"


run_scenario(test_rollback, ControlFleet)
