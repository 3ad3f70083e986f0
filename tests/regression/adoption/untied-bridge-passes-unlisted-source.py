#!/usr/bin/env python3
"""Guests that have sent only from unlisted addresses must not reach each other against the rules.

Their bridge has no VXLAN device, and their ports have neither libvirt's address nor their VM's
interface name. With --control, the sender has first sent from its VM's address.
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
    for guest in guests:
        guest.stop_guest()
    host.run_shell("ip link delete vxlan100; ip link delete br100; "
                   "ip link add br100 up type bridge")
    sender, receiver = (TapGuest(host, 100, guest.mac, f"tap{index}", f"06:00:00:00:00:0{index}")
                        for index, guest in enumerate(guests))
    time.sleep(1.5)
    if is_control:
        sender.send_frame(BROADCAST_MAC, 0)
    leaked_count = count_delivered(sender, receiver, source_mac="52:54:00:00:09:09")
    return leaked_count != 0, f"{leaked_count} of 20 denied frames arrived"


run_scenario(check_rules, AdoptionFleet)
