#!/usr/bin/env python3
"""VMs that restart on a bridge without a VXLAN device must not reach each other without the rules.

That bridge has had an unrelated guest since before they stopped, and the network denies everything.
With --control, it has none.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario


def check_rules(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    host.run_shell("ip link add br900 up type bridge")
    if not is_control:
        guests.append(TapGuest(host, 900, "52:54:00:00:09:02", "private2", "06:00:00:00:09:02"))
    fleet.apply_entries(
        format_network(100, 'default = "deny"'),
        *(format_vm(guest.port, guest) for guest in guests[:2]),
    )
    fleet.adopt_hosts(host)
    time.sleep(1)
    for guest in guests[:2]:
        guest.stop_guest()
    sender, receiver = (TapGuest(host, 900, guest.mac, f"new{index}", f"06:00:00:00:00:0{index}")
                        for index, guest in enumerate(guests[:2], 1))
    first_count = count_delivered(sender, receiver)
    time.sleep(1.5)
    count = first_count + count_delivered(sender, receiver)
    return count != 0, f"{count} of 40 denied frames arrived"


run_scenario(check_rules, AdoptionFleet)
