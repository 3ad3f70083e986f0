#!/usr/bin/env python3
"""take-over must not cut off the guests of a host-only bridge that is no part of the overlay.

Two guests of another tenant use a bridge without a VXLAN device. One has the MAC address of an
adopted VM on that host, whose own bridge is complete. With --control, its address is another.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import SetupError, count_delivered, run_scenario


def check_delivery(fleet, is_control):
    adopted, client = fleet.create_guests(1, 2)
    host = adopted.host
    host.run_shell("ip link add br900 up type bridge")
    first = TapGuest(host, 900, "52:54:00:00:09:01" if is_control else adopted.mac, "private1",
                     "06:00:00:00:09:01")
    second = TapGuest(host, 900, "52:54:00:00:09:02", "private2", "06:00:00:00:09:02")
    fleet.apply_guests(adopted, client)
    if (count_delivered(first, second), count_delivered(second, first)) != (20, 20):
        raise SetupError("br900 loses frames before take-over")
    fleet.adopt_hosts(host)
    time.sleep(3)
    counts = count_delivered(first, second), count_delivered(second, first)
    return counts != (20, 20), (
        f"after take-over, {counts[0]} and {counts[1]} of 20 frames crossed br900; "
        f"status: {' '.join(fleet.run_overlayctl('status').stdout.split())}")


run_scenario(check_delivery, AdoptionFleet)
