#!/usr/bin/env python3
"""K7: a fenced frame that outlives its lease and a hand-back must not be delivered twice.

The path of h2's frames to h1 gets a delay of 8 s, so h2 fences it and sends them again. h1 is
handed back before the originals arrive. With --control, h1 stays adopted.
"""

import time

from adoption_setup import AdoptionFleet
from harness import SetupError, run_scenario, wait_for_delivery
from delay_line import DelayLine, get_source_port, is_tenant_packet

FRAME_COUNT = 50
DELAY_S = 8


def check_duplicates(fleet, is_control):
    slow_ports = []

    def get_delay_s(packet):
        if not slow_ports and is_tenant_packet(packet):
            slow_ports.append(get_source_port(packet))
        return DELAY_S if get_source_port(packet) in slow_ports else 0

    receiver, sender = fleet.create_guests(1, 2)
    fleet.apply_guests(receiver, sender)
    fleet.adopt_hosts(*fleet.hosts)
    time.sleep(3)
    wait_for_delivery(sender, receiver)
    DelayLine(sender.host, receiver.host, get_delay_s)
    start_time = time.monotonic()
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
        time.sleep(0.002)
    time.sleep(1)
    if receiver.read_sequence_numbers() != list(range(FRAME_COUNT)):
        raise SetupError("h2 did not send the frames of the slow path again")
    if not is_control:
        receiver.host.run_adopt("hand-back")
    if time.monotonic() - start_time > DELAY_S:
        raise SetupError(f"hand-back ended after more than {DELAY_S} s")
    time.sleep(start_time + DELAY_S + 1 - time.monotonic())
    repeated_count = len(receiver.read_sequence_numbers())
    return repeated_count != 0, f"{repeated_count} of {FRAME_COUNT} frames arrived twice"


run_scenario(check_duplicates, AdoptionFleet)
