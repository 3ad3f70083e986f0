#!/usr/bin/env python3
"""A host that has joined, but was never adopted, is removed from the inventory. After its next
boot overlayd never reports ready, and libvirt must still start a domain whose frames the kernel
forwards.

The script deletes the state file, with which overlayd gets ready if the controller's refusal takes
over 500 ms, as it often does on an emulated CPU. With --control, the host stays in the inventory.
"""

from package_setup import GUEST_ADDRESS, run_package_scenario


def run_test(fleet, is_control):
    machine = fleet.create_machine()
    machine.start_namespace_guest()
    machine.start_domain(has_interface=False)
    fleet.join_machine()
    machine.run_shell("systemctl stop overlayd overlay-agent; rm /var/lib/overlayd/state")
    if not is_control:
        fleet.run_overlayctl("evict", machine.name)

    machine.reboot_machine()
    machine.wait_for_unit("overlay-agent")
    if not machine.has_running_domain(90):
        return True, "the domain has not started:\n" + machine.run_shell("systemctl list-jobs")
    machine.wait_for_unit("multi-user.target")
    machine.start_namespace_guest()
    is_reachable = fleet.can_reach_guest(15)
    return not is_reachable, (f"overlayd is {machine.get_unit_state('overlayd')}, the domain runs, "
                              f"and {GUEST_ADDRESS} is reachable: {is_reachable}")


run_package_scenario(run_test)
