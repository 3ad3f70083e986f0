#!/usr/bin/env python3
"""ST11: a rollout must not count the bake time of a canary that has been handed back.

The only canary returns to the kernel at the start of its bake. No host is then `switched`, so
the next wave must not start. With --control, the operator pauses the rollout first.
"""
import time

from adopted_fleet import run_adopt, start_kernel_fleet
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet

BAKE_S = 8


def test_hand_back(fleet):
    start_kernel_fleet(fleet, 3)
    for index in (1, 2, 3):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    fleet.run_overlayctl(
        "rollout", "start", "--by-rack", "--canary-hosts", "h1", "--bake", f"{BAKE_S}s"
    )
    fleet.run_overlayctl("wait")
    if IS_CONTROL:
        fleet.run_overlayctl("rollout", "pause")
    result = run_adopt(fleet, 1, "hand-back", "--timeout", "5", check=False)
    time.sleep(BAKE_S + 3)
    line = next(line for line in fleet.run_overlayctl("status").output.splitlines()
                if line.startswith("Rollout"))
    has_bug = result.returncode == 0 and "(canary)" not in line
    return has_bug, f"hand-back exited {result.returncode}; {line}"


run_scenario(test_hand_back, OperatorFleet)
