#!/usr/bin/env python3
"""An absent host blocks every stage above `switched` (ST5).

h2 dies after it has confirmed `switched`. With --control, it dies at `expanded`.
"""

from control_setup import ControlFleet, format_host
from harness import run_scenario, wait_until


def test_stage(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("stage", "expanded" if is_control else "switched", "--all", "--wait")
    fleet.get_host("h2").kill_daemon()
    wait_until(lambda: fleet.get_status()["absent_hosts"], "h2 is absent")
    fleet.run_overlayctl("status")
    fleet.run_overlayctl("stage", "committed", "--all", "--wait", check=False, timeout=4)
    stage = fleet.get_host_stage("h1")
    return stage == "committed", f"h1 is at {stage} while h2 is absent"


run_scenario(test_stage, ControlFleet)
