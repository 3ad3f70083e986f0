#!/usr/bin/env python3
"""While the bridge of a network with rules is missing, other owners' bridges must keep forwarding.

One had guests before, one has an IP address, and one has only ports with libvirt's address. The
first must also outlast a restart of overlayd. With --control, no bridge is missing.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario


def create_pair(host, bridge_id, first_port_byte):
    return [TapGuest(host, bridge_id, f"52:54:00:00:0{bridge_id}:0{index}",
                     f"tap{bridge_id}{index}", f"{first_port_byte}:54:00:00:0{bridge_id}:0{index}")
            for index in (1, 2)]


def check_other_bridges(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    host.run_shell("ip link add br7 up type bridge")
    pairs = {"older": create_pair(host, 7, "06")}
    fleet.adopt_hosts(host)
    for guest in guests:
        guest.stop_guest()
    if not is_control:
        host.run_shell("ip link delete vxlan100; ip link delete br100")
    host.run_shell("ip link add br8 up type bridge; ip address add 198.51.100.1/24 dev br8; "
                   "ip link add br9 up type bridge")
    pairs["with an address"] = create_pair(host, 8, "06")
    pairs["of libvirt"] = create_pair(host, 9, "fe")
    host.stop_daemon()
    host.start_daemon()
    time.sleep(1.5)
    counts = {name: count_delivered(*pair) for name, pair in pairs.items()}
    return set(counts.values()) != {20}, f"of 20 frames on each bridge, these arrived: {counts}"


run_scenario(check_other_bridges, AdoptionFleet)
