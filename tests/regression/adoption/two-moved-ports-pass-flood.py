#!/usr/bin/env python3
"""While overlayd is down, two ports that come from other bridges must be blocked like new ones.

A guest sends from an unlisted address in a network that denies everything. Each port was on an
unrelated bridge when overlayd last ran. With --control, both are new.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario


def check_rules(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    for index, guest in enumerate(guests, 7):
        guest.stop_guest()
        host.run_shell(f"ip link add br{index} up type bridge; "
                       f"ip address add 198.51.100.{index}/32 dev br{index}")
    if is_control:
        host.stop_daemon()
    receiver, sender = (TapGuest(host, index, guest.mac, f"vnet{index}")
                        for index, guest in enumerate(guests, 7))
    time.sleep(1.5)
    if not is_control:
        host.stop_daemon()
    host.run_shell("ip link set vnet7 master br100; ip link set vnet8 master br100")
    count = count_delivered(sender, receiver, destination_mac=BROADCAST_MAC,
                            source_mac="06:00:00:00:00:01")
    return count != 0, f"{count} of 20 denied frames arrived"


run_scenario(check_rules, AdoptionFleet)
