#!/usr/bin/env python3
"""The package can be removed from an adopted host whose overlayd runs and waits for a controller.
The classifier stays and cuts off the guests, and overlay-adopt is gone.

With --control, the controller keeps running, so overlayd is ready at the removal.
"""

from harness import wait_until
from package_setup import run_package_scenario


def run_test(fleet, is_control):
    machine = fleet.create_machine()
    machine.start_namespace_guest()
    fleet.join_machine()
    fleet.adopt_machine()
    if not is_control:
        fleet.stop_controller()

    machine.reboot_machine()
    machine.wait_for_unit("overlayd", "active" if is_control else "activating")
    wait_until(lambda: machine.get_owner() == "overlayd", "h1 is adopted again", 90)
    machine.start_namespace_guest()
    status, _ = machine.run_script("dpkg --remove overlay")
    if not is_control:
        fleet.start_controller()
    is_reachable = fleet.can_reach_guest(30)
    return not is_reachable, f"dpkg exited {status}, and the guest is reachable: {is_reachable}"


run_package_scenario(run_test)
