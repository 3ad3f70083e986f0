#!/usr/bin/env python3
"""PT5, MV7: overlayd's own TAP device stays if its VM is removed while overlayd is stopped, and
then blocks its name.

--control removes the VM while overlayd runs, and restarts overlayd afterwards.
"""
import time

from harness import IS_CONTROL, format_mac, run_command, run_scenario
from operator_setup import OperatorFleet


def test_removed_vm(fleet):
    fleet.start_fleet(1)
    if IS_CONTROL:
        fleet.run_overlayctl("vm", "remove", "vm1", "--wait")
    fleet.get_host(1).stop_daemon()
    if not IS_CONTROL:
        fleet.run_overlayctl("vm", "remove", "vm1")
    fleet.get_host(1).start_daemon()
    fleet.run_overlayctl("wait")
    time.sleep(3)
    has_device = run_command("ip", "-n", "h1", "link", "show", "tap1", check=False).returncode == 0
    result = fleet.run_overlayctl(
        "vm",
        "add",
        "vm2",
        "--host",
        "h1",
        "--network",
        "tenant",
        "--mac",
        format_mac(2),
        "--port",
        "tap",
        "--interface",
        "tap1",
        "--wait",
        "--timeout",
        "8",
        check=False,
    )
    print(result.output)
    return (
        has_device or result.returncode != 0,
        f"tap1 exists after its VM's removal: {has_device}; "
        f"vm add with that name exited {result.returncode}",
    )


run_scenario(test_removed_vm, OperatorFleet)
