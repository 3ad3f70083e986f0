#!/usr/bin/env python3
"""An adopted host with an unmanaged peer reboots while no controller answers. libvirt does not
start, and so neither does a domain without any network interface.

With --control, the controller keeps running.
"""

from package_setup import run_package_scenario


def run_test(fleet, is_control):
    machine = fleet.create_machine()
    machine.start_namespace_guest()
    machine.start_domain(has_interface=False)
    fleet.join_machine()
    fleet.adopt_machine()
    if not is_control:
        fleet.stop_controller()

    machine.reboot_machine()
    machine.wait_for_unit("overlay-agent")
    if machine.has_running_domain(90):
        return False, "the domain runs"
    return True, "the domain has not started in 90 s:\n" + machine.run_shell("systemctl list-jobs")


run_package_scenario(run_test)
