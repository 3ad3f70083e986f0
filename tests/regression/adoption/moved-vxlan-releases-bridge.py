#!/usr/bin/env python3
"""Guests must keep their tag rules when their bridge's VXLAN device moves to another bridge.

The operator replaces br100 with a new bridge, and moves the VXLAN device first. Both guests have
libvirt's port addresses. br100 also has a port that is no tun, veth or dummy device, as a NIC or a
Xen vif is. With --control, it does not.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import SetupError, count_delivered, run_scenario


def check_rules(fleet, is_control):
    (host,) = fleet.create_hosts(1)
    host.create_bridge(100)
    guests = [TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}") for index in (1, 2)]
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    if not is_control:
        host.run_shell("ip link add lower up type veth; "
                       "ip link add link lower name extra up master br100 type macvlan")
    time.sleep(1.5)
    if count_delivered(*guests) != 0:
        raise SetupError("the rule passed frames before vxlan100 moved")
    host.run_shell("ip link add replacement up type bridge; "
                   "ip link set vxlan100 master replacement")
    time.sleep(3)
    delivered_count = count_delivered(*guests)
    return delivered_count != 0, (
        f"{delivered_count} of 20 denied frames passed; error: {host.get_status()['error']!r}")


run_scenario(check_rules, AdoptionFleet)
