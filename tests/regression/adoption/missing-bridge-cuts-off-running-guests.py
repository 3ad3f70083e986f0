#!/usr/bin/env python3
"""The running guests of an old, unrelated bridge must not be cut off as a bridge's replacement.

Two libvirt guests use the host-only bridge br9 since before `take-over`. The two VMs of a network
with rules are stopped, and its bridge is deleted. Then a container's veth device joins br9. With
--control, the network's bridge stays.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import SetupError, count_delivered, run_scenario


def check_delivery(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    host.run_shell("ip link add br9 up type bridge")
    pair = [TapGuest(host, 9, f"52:54:00:00:09:0{index}", f"private{index}") for index in (1, 2)]
    fleet.adopt_hosts(host)
    for guest in guests:
        guest.stop_guest()
    if not is_control:
        host.run_shell("ip link delete vxlan100; ip link delete br100")
    time.sleep(1.5)
    if count_delivered(*pair) != 20:
        raise SetupError("br9 loses frames before its new port")
    host.run_shell("ip link add container0 master br9 up type veth peer container1; "
                   "ip link set container1 up")
    time.sleep(3)
    count = count_delivered(*pair)
    return count != 20, (f"{count} of 20 frames crossed br9; "
                         f"status: {' '.join(fleet.run_overlayctl('status').stdout.split())}")


run_scenario(check_delivery, AdoptionFleet)
