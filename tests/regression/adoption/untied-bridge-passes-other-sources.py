#!/usr/bin/env python3
"""Guests that the rules separate must stay so on a bridge that nothing ties to their network.

The bridge has a new name and no VXLAN device, and the ports have neither libvirt's address nor
their VM's interface name. With --control, the bridge has its VXLAN device.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario

FURTHER_MAC = "00:00:5e:00:01:01"
UNLISTED_MAC = "52:54:00:00:09:09"


def check_rules(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'),
        format_vm("sender", guests[0], f'extra_macs = ["{FURTHER_MAC}"]'),
        format_vm("receiver", guests[1]),
    )
    fleet.adopt_hosts(host)
    for guest in guests:
        guest.stop_guest()
    bridge_id = 100 if is_control else 7
    if not is_control:
        host.run_shell("ip link delete vxlan100; ip link delete br100; "
                       "ip link add br7 up type bridge")
    sender, receiver = (TapGuest(host, bridge_id, guest.mac, f"tap{index}",
                                 f"06:00:00:00:00:0{index}")
                        for index, guest in enumerate(guests))
    time.sleep(1.5)
    leaked_counts = {"further address": count_delivered(sender, receiver, source_mac=FURTHER_MAC)}
    sender.send_frame(BROADCAST_MAC, 0)
    # This port makes overlayd write its table again.
    TapGuest(host, bridge_id, UNLISTED_MAC, "tap2", "06:00:00:00:00:02")
    time.sleep(0.5)
    leaked_counts["from a VM's port"] = count_delivered(sender, receiver, source_mac=UNLISTED_MAC)
    leaked_counts["to a VM's port"] = count_delivered(receiver, sender, 20, BROADCAST_MAC,
                                                      source_mac=UNLISTED_MAC)
    return any(leaked_counts.values()), f"denied frames that arrived: {leaked_counts}"


run_scenario(check_rules, AdoptionFleet)
