#!/usr/bin/env python3
"""Guests that were identified by interface name lose their tag rules on a re-created bridge that
has no VXLAN device yet, and the host reports nothing.

With --control, their ports have libvirt's addresses.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario


def check_rules(fleet, is_control):
    (host,) = fleet.create_hosts(1)
    host.create_bridge(100)
    first_byte = "fe" if is_control else "3a"
    guests = [
        TapGuest(host, 100, f"52:54:00:00:00:0{n}", f"vnet{n}", f"{first_byte}:54:00:00:00:0{n}")
        for n in (1, 2)
    ]
    fleet.apply_entries(
        format_network(100, 'default = "deny"'),
        *(format_vm(guest.port, guest, f'interface = "{guest.port}"') for guest in guests),
    )
    for guest in guests:
        guest.send_frame(BROADCAST_MAC, 0)
    fleet.adopt_hosts(host)
    if count_delivered(*guests) != 0:
        raise SetupError("the rule passed frames before the bridge was re-created")
    host.run_shell(
        "ip link delete vxlan100; ip link delete br100; ip link add br100 up type bridge; "
        "ip link set vnet1 master br100; ip link set vnet2 master br100"
    )
    time.sleep(3)
    delivered_count = count_delivered(*guests)
    return delivered_count != 0, (
        f"{delivered_count} of 20 denied frames passed; error: {host.get_status()['error']!r}"
    )


run_scenario(check_rules, AdoptionFleet)
