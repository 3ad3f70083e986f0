#!/usr/bin/env python3
"""DG4: `trace` answers `forwarded` for a VM on a dead host. --control leaves the host running."""
import json
import signal
import time

from harness import IS_CONTROL, run_scenario, wait_until
from operator_setup import OperatorFleet


def test_trace(fleet):
    fleet.start_fleet(2)
    if not IS_CONTROL:
        fleet.get_host(2).stop_daemon(signal.SIGKILL)
        wait_until(lambda: fleet.get_status()["absent_hosts"], "h2 is absent")
    time.sleep(6)  # Every lease from the start has expired.
    verdict = json.loads(fleet.run_overlayctl("trace", "vm1", "vm2", "--json").output)["verdict"]
    return (verdict == "forwarded") != IS_CONTROL, fleet.run_overlayctl(
        "trace", "vm1", "vm2"
    ).output


run_scenario(test_trace, OperatorFleet)
