#!/usr/bin/env python3
"""Frames for an unmanaged host must survive 2 s in which ARP gets no answer.

With --control, the answer comes after 0.2 s.
"""

import time

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery

FRAME_COUNT = 20


def check_loss(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    fleet.adopt_hosts(sender.host)
    wait_for_delivery(sender, receiver)
    receiver.host.run_shell("sysctl -qw net.ipv4.conf.eth0.arp_ignore=8; "
                            f"ip neighbour replace {sender.host.address} dev eth0 "
                            "lladdr 02:00:00:00:02:01 nud permanent")
    sender.host.run_shell(f"ip neighbour flush to {receiver.host.address}")
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
    time.sleep(0.2 if is_control else 2)
    receiver.host.run_shell("sysctl -qw net.ipv4.conf.eth0.arp_ignore=0")
    time.sleep(3)
    lost_count = len(set(range(FRAME_COUNT)) - set(receiver.read_sequence_numbers()))
    return lost_count > 0, f"{lost_count} of {FRAME_COUNT} frames were lost"


run_scenario(check_loss, AdoptionFleet)
