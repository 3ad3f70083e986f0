#!/usr/bin/env python3
"""DG4: `trace` answers `forwarded` for a VM on a dead host. --control leaves the host running."""
import json
import signal
import time

from operator_fleet import IS_CONTROL, require_condition, run_test


def test_trace(fleet):
    fleet.start_fleet(2)
    if not IS_CONTROL:
        fleet.stop_daemon(2, signal.SIGKILL)
        require_condition(lambda: fleet.get_fleet_status()["absent_hosts"], "h2 is absent")
    time.sleep(6)  # Every lease from the start has expired.
    verdict = json.loads(fleet.run_ctl("trace", "vm1", "vm2", "--json").stdout)["verdict"]
    return (verdict == "forwarded") != IS_CONTROL, fleet.run_ctl("trace", "vm1", "vm2").stdout


run_test(test_trace)
