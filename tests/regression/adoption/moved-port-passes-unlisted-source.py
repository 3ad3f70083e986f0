#!/usr/bin/env python3
"""While overlayd is down, a port that comes from another bridge must be blocked like a new one.

A guest sends from an unlisted address in a network that denies everything. The receiver's port
was on an unrelated bridge when overlayd last ran. With --control, it is new.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario

UNLISTED_MAC = "06:00:00:00:00:01"


def check_rules(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), format_vm("sender", guests[0]),
        format_vm("receiver", guests[1]),
    )
    fleet.adopt_hosts(host)
    for guest in guests:
        guest.stop_guest()
    host.run_shell("ip link add br7 up type bridge; ip address add 198.51.100.1/24 dev br7")
    if not is_control:
        receiver = TapGuest(host, 7, guests[1].mac, "vnet8")
    time.sleep(1.5)
    host.stop_daemon()
    sender = TapGuest(host, 100, guests[0].mac, "vnet9")
    if is_control:
        receiver = TapGuest(host, 100, guests[1].mac, "vnet8")
    host.run_shell("ip link set vnet8 master br100")
    count = count_delivered(sender, receiver, destination_mac=BROADCAST_MAC,
                            source_mac=UNLISTED_MAC)
    return count != 0, f"{count} of 20 denied frames arrived"


run_scenario(check_rules, AdoptionFleet)
