#!/usr/bin/env python3
"""Guests that start on a declared host-only bridge while overlayd is down must reach each other.

The bridge has no other port, and a local VM has rules. With --control, overlayd runs.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario


def check_delivery(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    [host] = fleet.hosts
    host.run_shell("ip link add br9 up type bridge; ip link set br9 alias overlay-host-bridge")
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    if not is_control:
        host.stop_daemon()
    first, second = (TapGuest(host, 9, f"52:54:00:00:09:0{index}", f"private{index}")
                     for index in (1, 2))
    is_connected = poll_until(
        lambda: count_delivered(first, second, destination_mac="ff:ff:ff:ff:ff:ff") == 20
        and count_delivered(first, second) == 20, 5)
    return not is_connected, f"the guests of br9 are {'connected' if is_connected else 'cut off'}"


run_scenario(check_delivery, AdoptionFleet)
