#!/usr/bin/env python3
"""After a handover to 0.3.0, a VM that is removed and added again must get its TAP device.

With --control, the handover is to this release.
"""
import os

from fleet import run_test, wait_until


def test_rollback(fleet, is_control):
    vm = fleet.add_vm(fleet.add_host())
    host = vm.host
    fleet.start_fleet()
    build = "overlayd" if is_control else os.path.abspath(f"{os.environ['RELEASE_0_3_0']}/overlayd")
    if exit_status := host.hand_over(build):
        return True, f"the handover exited with {exit_status}"
    fleet.run_overlayctl(f"vm remove {vm.name}")
    fleet.run_overlayctl("wait")
    fleet.run_overlayctl(f"apply {fleet.write_inventory()}")
    wait_until(
        lambda: "LOWER_UP" in host.run_command(f"ip link show {vm.interface}", check=False).stdout
        or "cannot create the port" in host.read_log(), 20, "an attempt to create the port")
    fleet.run_overlayctl("wait", check=False)
    count = host.read_log().count("cannot create the port")
    return count != 0, f"the port could not be created {count} times"


run_test(test_rollback)
