#!/usr/bin/env python3
"""A remote guest sends 100 broadcasts a second for 5 s to 200 guests on one bridge.

With --control, their host keeps kernel VXLAN.
"""

import time

from adoption_setup import AdoptionFleet
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

GUEST_COUNT = 200
BROADCAST_COUNT = 500


def check_broadcasts(fleet, is_control):
    sender, *receivers = guests = fleet.create_guests(1, *[2] * GUEST_COUNT)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts[:1 if is_control else 2])
    time.sleep(5)
    wait_for_delivery(sender, receivers[-1])
    for receiver in receivers:
        receiver.read_frames()
    for number in range(BROADCAST_COUNT):
        sender.send_frame(BROADCAST_MAC, number)
        time.sleep(0.01)
    time.sleep(3)
    counts = [len(receiver.read_sequence_numbers()) for receiver in receivers]
    drop_count = fleet.hosts[1].get_status().get("counters", {}).get("drop_overload", 0)
    return min(counts) < BROADCAST_COUNT, (
        f"each of {GUEST_COUNT} guests got {min(counts)} to {max(counts)} of {BROADCAST_COUNT} "
        f"broadcasts; drop_overload is {drop_count}")


run_scenario(check_broadcasts, AdoptionFleet)
