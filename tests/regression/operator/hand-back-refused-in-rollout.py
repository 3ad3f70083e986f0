#!/usr/bin/env python3
"""AD8, AD13: during a rollout, `hand-back` is refused for a dead overlayd's host at `legacy`.

--control starts no rollout.
"""
import signal

from adopted_fleet import run_adopt, start_kernel_fleet
from harness import IS_CONTROL, run_scenario, wait_until
from operator_setup import OperatorFleet


def test_hand_back(fleet):
    start_kernel_fleet(fleet, 3)
    for index in (1, 2, 3):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    if not IS_CONTROL:
        fleet.run_overlayctl("rollout", "start", "--canary-hosts", "h1", "--bake", "24h")
    fleet.get_host(3).stop_daemon(signal.SIGKILL)
    wait_until(lambda: fleet.get_status()["absent_hosts"], "h3 is absent")
    result = run_adopt(fleet, 3, "hand-back", "--force", "--timeout", "10", check=False)
    return result.returncode != 0, f"hand-back exited {result.returncode}: {result.output.strip()}"


run_scenario(test_hand_back, OperatorFleet)
