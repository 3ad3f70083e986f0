#!/usr/bin/env python3
"""GRO on an adopted host's uplink must not reorder or repeat the segments of a TCP flow.

GRO takes VXLAN packets with different headers for different flows, and passes a segment with PSH
before the earlier ones. The return path is down meanwhile, so the receiver cannot ask the sender
for their order. With --control, the uplink has no GRO.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet
from harness import parse_mac, run_command, run_scenario, wait_for_delivery

BURST_COUNT = 4
BURST_SIZE = 6
PAYLOAD_SIZE = 100
HEADER_SIZE = 54
ADDRESSES = bytes([10, 0, 0, 1, 10, 0, 0, 2])


def compute_checksum(data):
    return struct.pack("!H", -int.from_bytes(data, "big") % 0xFFFF)


def build_segment(sender, receiver, number):
    flags = 0x18 if number % BURST_SIZE == BURST_SIZE - 1 else 0x10
    payload = struct.pack("!I", number).ljust(PAYLOAD_SIZE, b"\0")
    tcp = struct.pack("!HHIIBBH", 1000, 2000, number * PAYLOAD_SIZE, 1, 0x50, flags, 1000)
    tcp += compute_checksum(ADDRESSES + struct.pack("!HH", 6, 20 + PAYLOAD_SIZE) + tcp + payload)
    ip = struct.pack("!BBHHHBB", 0x45, 0, 40 + PAYLOAD_SIZE, number, 0x4000, 64, 6)
    return (parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x08\x00"
            + ip + compute_checksum(ip + ADDRESSES) + ADDRESSES + tcp + b"\0\0" + payload)


def check_order(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    host = receiver.host
    fleet.apply_guests(sender, receiver)
    fleet.adopt_hosts(*fleet.hosts)
    run_command("ethtool", "-K", f"{host.name}-eth0", "tso", "off", "tx-udp-segmentation", "off")
    if not is_control:
        # The timeout stands for the interrupt coalescing of a NIC.
        host.run_shell(
            "ethtool -K eth0 gro on; echo 200000 > /sys/class/net/eth0/gro_flush_timeout")
    numbers = []
    for first_number in range(0, BURST_COUNT * BURST_SIZE, BURST_SIZE):
        wait_for_delivery(sender, receiver)
        host.run_command("nft", "table ip outage { chain output { type filter hook output "
                         f"priority 0; ip daddr {sender.host.address} drop; }}; }}")
        for segment in [build_segment(sender, receiver, first_number + index)
                        for index in range(BURST_SIZE)]:
            os.write(sender.descriptor, segment)
        time.sleep(0.8)
        host.run_shell("nft delete table ip outage")
        time.sleep(0.5)
        numbers += [int.from_bytes(frame[offset:offset + 4], "big")
                    for frame in receiver.read_frames()
                    if frame[12:14] == b"\x08\x00" and frame[23] == 6
                    for offset in range(HEADER_SIZE, len(frame), PAYLOAD_SIZE)]
    return numbers != list(range(BURST_COUNT * BURST_SIZE)), f"the guest got segments {numbers}"


run_scenario(check_order, AdoptionFleet)
