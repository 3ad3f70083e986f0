#!/usr/bin/env python3
"""K11: a port that is no VM joins a bridge while overlayd is down. With --control, overlayd
runs."""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery


def check_floods(fleet, is_control):
    sender, neighbor = fleet.create_guests(1, 1)
    fleet.apply_guests(sender, neighbor)
    fleet.adopt_hosts(sender.host)
    wait_for_delivery(sender, neighbor)
    if not is_control:
        sender.host.stop_daemon()
    unknown = TapGuest(sender.host, 100, "52:54:00:00:00:99", "vnet9")
    time.sleep(1.5)
    frame_count = count_delivered(sender, unknown, 20, BROADCAST_MAC)
    return frame_count != 0, f"the unidentified port got {frame_count} of 20 broadcasts"


run_scenario(check_floods, AdoptionFleet)
