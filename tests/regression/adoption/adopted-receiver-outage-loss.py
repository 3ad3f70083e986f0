#!/usr/bin/env python3
"""VXLAN frames for an adopted host that a brief outage drops must be sent again.

The underlay drops one frame of a network with loss_repair. With --control, the hosts use Geneve.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet
from harness import SetupError, parse_mac, run_scenario, wait_for_delivery
from delay_line import DelayLine

FRAME_COUNT = 100
DROPPED_NUMBER = 50


def build_payload(number):
    return b"numbered" + struct.pack("!I34x", number)


def check_loss(fleet, is_control):
    dropped_packets = []

    def get_delay_s(packet):
        if dropped_packets or build_payload(DROPPED_NUMBER) not in packet:
            return 0
        dropped_packets.append(packet)
        return None

    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    fleet.run_overlayctl("network", "set", "vni-100", "--loss-repair", "true")
    DelayLine(sender.host, receiver.host, get_delay_s)
    for host in (sender.host, receiver.host):
        host.start_daemon()
        host.run_adopt("take-over")
    if is_control:
        fleet.run_overlayctl("stage", "switched", "--all", "--wait", "--accept-mtu-reduction")
    wait_for_delivery(sender, receiver)
    header = parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x88\xb6"
    # The pause precedes the burst, so that no marker can find the loss before the next frame.
    for numbers in (range(DROPPED_NUMBER - 1), range(DROPPED_NUMBER - 1, FRAME_COUNT)):
        for number in numbers:
            os.write(sender.descriptor, header + build_payload(number))
        time.sleep(1)
    if not dropped_packets:
        raise SetupError(f"frame {DROPPED_NUMBER} did not pass the delay line")
    delivered_count = sum(frame.startswith(header) for frame in receiver.read_frames())
    return delivered_count != FRAME_COUNT, f"{delivered_count} of {FRAME_COUNT} frames arrived"


run_scenario(check_loss, AdoptionFleet)
