#!/usr/bin/env python3
"""The end of a brief detour of 0.3 s must not repeat the VXLAN frames for an adopted host.

The underlay neither drops nor repeats a packet. With --control, the hosts use Geneve.
"""

import threading
import time

from adoption_setup import AdoptionFleet
from harness import SetupError, run_scenario, wait_for_delivery
from delay_line import DelayLine

DETOUR_DELAY_S = 0.3
DETOUR_COUNT = 10


def check_detours(fleet, is_control):
    is_on_detour = threading.Event()
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    DelayLine(sender.host, receiver.host, lambda _: DETOUR_DELAY_S * is_on_detour.is_set())
    fleet.adopt_hosts(*fleet.hosts)
    if is_control:
        fleet.run_overlayctl("stage", "switched", "--all", "--wait", "--accept-mtu-reduction")
    wait_for_delivery(sender, receiver)
    for number in range(DETOUR_COUNT):
        is_on_detour.set()
        sender.send_frame(receiver.mac, number)
        time.sleep(0.01)
        is_on_detour.clear()
        time.sleep(0.7)
    time.sleep(1)
    numbers = [number for number in receiver.read_sequence_numbers() if number < DETOUR_COUNT]
    if not numbers:
        raise SetupError("the detour delivered no frame")
    repeated_count = len(numbers) - len(set(numbers))
    return repeated_count > 0, f"{repeated_count} of {DETOUR_COUNT} frames arrived twice"


run_scenario(check_detours, AdoptionFleet)
