#!/usr/bin/env python3
"""No frame may pass between two ports that join an adopted bridge while overlayd is down.

The new ports of other bridges, old and new, must still reach each other. With --control, overlayd
runs.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, run_scenario

LLDP_MAC = "01:80:c2:00:00:0e"


def create_pair(host, vni, first_index):
    return [TapGuest(host, vni, f"52:54:00:00:00:{index:02x}", f"vnet{index}")
            for index in (first_index, first_index + 1)]


def check_isolation(fleet, is_control):
    guest, = fleet.create_guests(1)
    host = guest.host
    host.run_shell("ip link add br300 up type bridge")
    create_pair(host, 300, 2)
    fleet.apply_guests(guest)
    fleet.adopt_hosts(host)
    if not is_control:
        host.stop_daemon()
    host.run_shell("ip link add br400 up type bridge")
    pairs = [create_pair(host, 100, index) for index in (10, 12, 14)]
    old_bridge_pair, new_bridge_pair = create_pair(host, 300, 20), create_pair(host, 400, 22)
    time.sleep(1.5)
    # The bridge learns this sender's address without forwarding the frame.
    pairs[2][1].send_frame(LLDP_MAC, 0)
    leaked_counts = {"learned unicast": count_delivered(*pairs[2]),
                     "flooded unicast": count_delivered(*pairs[1]),
                     "broadcast": count_delivered(*pairs[0], 20, BROADCAST_MAC)}
    lost_count = 0
    for pair in (old_bridge_pair, new_bridge_pair):
        pair[0].send_frame(BROADCAST_MAC, 0)
        lost_count += 40 - count_delivered(*pair[::-1]) - count_delivered(*pair)
    return any(leaked_counts.values()) or lost_count != 0, (
        f"leaked frames: {leaked_counts}; other bridges lost {lost_count} of 80")


run_scenario(check_isolation, AdoptionFleet)
