#!/usr/bin/env python3
"""AD8, AD13: during a rollout, `hand-back` is refused for a dead overlayd's host at `legacy`.

--control starts no rollout.
"""
import signal

from adopted_fleet import run_adopt, start_kernel_fleet
from operator_fleet import IS_CONTROL, require_condition, run_test


def test_hand_back(fleet):
    start_kernel_fleet(fleet, 3)
    for index in (1, 2, 3):
        fleet.start_daemon(index)
        run_adopt(fleet, index, "take-over")
    if not IS_CONTROL:
        fleet.run_ctl("rollout", "start", "--canary-hosts", "h1", "--bake", "24h")
    fleet.stop_daemon(3, signal.SIGKILL)
    require_condition(lambda: fleet.get_fleet_status()["absent_hosts"], "h3 is absent")
    result = run_adopt(fleet, 3, "hand-back", "--force", "--timeout", "10", check=False)
    return result.returncode != 0, f"hand-back exited {result.returncode}: {result.stdout.strip()}"


run_test(test_hand_back)
