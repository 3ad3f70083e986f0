#!/usr/bin/env python3
"""A fenced frame that outlives its receiver's reboot must not be delivered twice.

The path of h2's frames to h1 gets a delay of 30 s, so h2 fences it and sends them again. h1
reboots before the originals arrive. With --control, it keeps running.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import SetupError, run_command, run_scenario, wait_for_delivery, wait_until
from delay_line import DelayLine, get_source_port, is_tenant_packet

FRAME_COUNT = 50
DELAY_S = 30


def check_duplicates(fleet, is_control):
    slow_ports = []

    def get_delay_s(packet):
        if not slow_ports and is_tenant_packet(packet):
            slow_ports.append(get_source_port(packet))
        return DELAY_S if get_source_port(packet) in slow_ports else 0

    receiver, sender = fleet.create_guests(1, 2)
    host = receiver.host
    fleet.apply_guests(receiver, sender)
    fleet.adopt_hosts(*fleet.hosts)
    time.sleep(3)
    wait_for_delivery(sender, receiver)
    line = DelayLine(sender.host, host, get_delay_s)
    start_time = time.monotonic()
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
        time.sleep(0.002)
    numbers = []
    wait_until(lambda: numbers.extend(receiver.read_sequence_numbers()) or
               len(numbers) == FRAME_COUNT, "h2 has sent the frames of the slow path again", 5)
    if not is_control:
        run_command("tc", "qdisc", "delete", "dev", f"{sender.host.name}-eth0", "ingress")
        host.reboot_kernel()
        line.bind_destination(host)
        host.create_bridge(100)
        receiver = TapGuest(host, 100, receiver.mac, receiver.port)
        host.start_daemon()
        wait_for_delivery(sender, receiver)
    if time.monotonic() - start_time > DELAY_S:
        raise SetupError(f"the reboot ended after more than {DELAY_S} s")
    time.sleep(start_time + DELAY_S + 1 - time.monotonic())
    repeated_count = sum(number < FRAME_COUNT for number in receiver.read_sequence_numbers())
    return repeated_count != 0, f"{repeated_count} of {FRAME_COUNT} frames arrived twice"


run_scenario(check_duplicates, AdoptionFleet)
