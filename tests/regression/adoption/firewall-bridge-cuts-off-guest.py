#!/usr/bin/env python3
"""AD13: while overlayd is down, a guest behind a firewall bridge must reach its local neighbors.

The guest's own bridge is linked to the adopted one by a veth pair, which stays attached. The guest
restarts, and so gets a new TAP device, while overlayd is down. With --control, overlayd runs.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario, wait_for_delivery

GUEST_MAC = "52:54:00:00:00:07"
FIREWALL_BRIDGE_NUMBER = 900


def check_delivery(fleet, is_control):
    neighbor, = fleet.create_guests(1)
    host = neighbor.host
    host.run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    host.run_shell(f"ip link add br{FIREWALL_BRIDGE_NUMBER} up type bridge mcast_snooping 0; "
                   f"ip link add vnet7 address fe{GUEST_MAC[2:]} master br100 up "
                   "type veth peer name firewall7; "
                   f"ip link set firewall7 master br{FIREWALL_BRIDGE_NUMBER} up")

    def start_guest():
        guest = TapGuest(host, FIREWALL_BRIDGE_NUMBER, GUEST_MAC, "tap7", "06:00:00:00:00:07")
        guest.vni = 100
        return guest

    guest = start_guest()
    fleet.apply_guests(neighbor, guest)
    fleet.adopt_hosts(host)
    wait_for_delivery(guest, neighbor)
    if not is_control:
        host.stop_daemon()
    guest.stop_guest()
    guest = start_guest()
    time.sleep(1.5)
    counts = count_delivered(guest, neighbor), count_delivered(neighbor, guest)
    return counts != (20, 20), (f"of 20 frames each, {counts[0]} from the guest and {counts[1]} "
                                "to it arrived")


run_scenario(check_delivery, AdoptionFleet)
