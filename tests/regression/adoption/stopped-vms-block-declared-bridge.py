#!/usr/bin/env python3
"""The new guests of a bridge with the alias overlay-host-bridge must work while VMs are stopped.

Those VMs are in a network with rules, and the guests have their MAC addresses. Without the alias,
the host's error must name the blocked port and the alias. With --control, the VMs keep running.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario


def check_delivery(fleet, is_control):
    vms = fleet.create_guests(1, 1)
    host = vms[0].host
    host.run_shell("ip link add br900 up type bridge")
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(vm.port, vm) for vm in vms)
    )
    fleet.adopt_hosts(host)
    for vm in () if is_control else vms:
        vm.stop_guest()
    guests = [TapGuest(host, 900, vm.mac, f"private{index}", f"06:00:00:00:09:0{index}")
              for index, vm in enumerate(vms, 1)]

    def is_named():
        error = host.get_status()["error"]
        return "port private2 is blocked" in error and "overlay-host-bridge" in error

    if not is_control:
        if not poll_until(is_named, 10):
            return True, f"the error is {host.get_status()['error']!r}"
        host.run_shell("ip link set br900 alias overlay-host-bridge")
    is_open = poll_until(lambda: count_delivered(*guests) == 20, 10)
    error = host.get_status()["error"]
    return not is_open or error != "", f"br900 forwards: {is_open}; the error is {error!r}"


run_scenario(check_delivery, AdoptionFleet)
