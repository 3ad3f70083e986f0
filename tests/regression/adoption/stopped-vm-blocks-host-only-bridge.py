#!/usr/bin/env python3
"""A guest of an unrelated host-only bridge must not be cut off when an adopted VM stops.

It has that VM's MAC address. With --control, the VM keeps running.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario


def check_delivery(fleet, is_control):
    adopted, = fleet.create_guests(1)
    host = adopted.host
    host.run_shell("ip link add br900 up type bridge")
    first = TapGuest(host, 900, adopted.mac, "private1", "06:00:00:00:09:01")
    second = TapGuest(host, 900, "52:54:00:00:09:02", "private2", "06:00:00:00:09:02")
    fleet.apply_guests(adopted)
    fleet.adopt_hosts(host)
    if not is_control:
        adopted.stop_guest()
    time.sleep(2)
    count = count_delivered(first, second)
    return count != 20, f"{count} of 20 frames crossed br900"


run_scenario(check_delivery, AdoptionFleet)
