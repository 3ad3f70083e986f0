#!/usr/bin/env python3
"""Guests on ports without the classifier must not reach each other in a network that denies all.

Two ports join an adopted bridge while overlayd is down, and two without libvirt's address or their
VM's interface name are on a bridge without a VXLAN device. Other bridges must keep forwarding.
With --control, overlayd runs and that bridge has its VXLAN device.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery


def create_pair(host, vni, first_index, has_port_address=True):
    return [TapGuest(host, vni, f"52:54:00:00:00:{index:02x}", f"vnet{vni}x{index}",
                     None if has_port_address else f"06:00:00:00:{vni % 256:02x}:{index:02x}")
            for index in (first_index, first_index + 1)]


def count_leaked(pair):
    return count_delivered(*pair, 10) + count_delivered(*pair, 10, BROADCAST_MAC)


def check_rules(fleet, is_control):
    host, = fleet.create_hosts(1)
    host.create_bridge(100)
    host.create_bridge(200)
    known, unidentified = create_pair(host, 100, 1), create_pair(host, 200, 3)
    fleet.apply_entries(
        *(format_network(vni, 'default = "deny"') for vni in (100, 200)),
        *(format_vm(f"vm{index}", guest) for index, guest in enumerate(known + unidentified)))
    fleet.adopt_hosts(host)
    for guest in known + unidentified:
        guest.stop_guest()
    if not is_control:
        host.run_shell("ip link delete vxlan200; ip link delete br200; "
                       "ip link add br200 up type bridge")
    unidentified = create_pair(host, 200, 3, has_port_address=False)
    # Guests of another owner have the VMs' addresses, on a bridge with an IP address.
    host.run_shell("ip link add br300 up type bridge; ip address add 198.51.100.1/24 dev br300")
    unrelated = create_pair(host, 300, 1, has_port_address=False)
    wait_for_delivery(*unrelated)
    time.sleep(1.5)
    leaked_counts = {"without a VXLAN device": count_leaked(unidentified)}

    if not is_control:
        host.stop_daemon()
    known, unknown = create_pair(host, 100, 1), create_pair(host, 100, 5)
    new_unrelated = create_pair(host, 300, 7)
    time.sleep(1.5)
    leaked_counts["known VMs"] = count_leaked(known)
    # Nothing tells the bridge of a port with an unknown address before its first flood.
    unknown[0].send_frame(BROADCAST_MAC, 0)
    leaked_counts["unknown VMs"] = count_leaked(unknown) + count_leaked(unknown[::-1])
    wait_for_delivery(*new_unrelated)
    lost_count = 40 - count_leaked(unrelated) - count_leaked(new_unrelated)
    return any(leaked_counts.values()) or lost_count != 0, (
        f"denied frames that arrived: {leaked_counts}; another bridge lost {lost_count} of 40")


run_scenario(check_rules, AdoptionFleet)
