#!/usr/bin/env python3
"""A remote VM sends fragmented UDP broadcasts amid bursts of unicast to two guests of one host.

The hosts have br_netfilter and one conntrack rule. With --control, they have no such rule.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet
from harness import BROADCAST_MAC, parse_mac, run_scenario, wait_for_delivery

DATAGRAM_COUNT = 1000
DATAGRAMS_PER_BURST = 20
UNICAST_FRAMES_PER_DATAGRAM = 100
FRAGMENT_SIZE = 1400
FRAGMENT_COUNT = 3
CONNTRACK_RULES = """table inet filter {
  chain forward { type filter hook forward priority 0; ct state established accept; }
}
"""


def send_datagram(sender, destination_mac, identification):
    udp_size = FRAGMENT_COUNT * FRAGMENT_SIZE
    for index in range(FRAGMENT_COUNT):
        flags = index * FRAGMENT_SIZE // 8 | (0x2000 if index < FRAGMENT_COUNT - 1 else 0)
        start = struct.pack("!BBHHHBB", 0x45, 0, 20 + FRAGMENT_SIZE, identification, flags, 64, 17)
        addresses = bytes([10, 0, 0, 1, 10, 0, 0, 255])
        checksum = -sum(struct.unpack("!9H", start + addresses)) % 0xFFFF
        payload = struct.pack("!HHHH", 9, 9, udp_size, 0) if index == 0 else b""
        os.write(
            sender.descriptor,
            parse_mac(destination_mac) + parse_mac(sender.mac) + b"\x08\x00" + start
            + checksum.to_bytes(2, "big") + addresses + payload.ljust(FRAGMENT_SIZE, b"\0"),
        )


def check_bursts(fleet, is_control):
    sender, *receivers = fleet.create_guests(1, 2, 2)
    for host in fleet.hosts:
        host.run_shell("echo 1 > /proc/sys/net/bridge/bridge-nf-call-iptables")
        if not is_control:
            host.run_command("nft", "-f", "-", input_text=CONNTRACK_RULES)
    fleet.apply_guests(sender, *receivers)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(sender, receivers[0])
    time.sleep(1.5)
    counts = [0, 0]

    def count_fragments():
        for index, receiver in enumerate(receivers):
            counts[index] += sum(len(frame) > FRAGMENT_SIZE for frame in receiver.read_frames())

    for number in range(1, DATAGRAM_COUNT + 1):
        for _ in range(UNICAST_FRAMES_PER_DATAGRAM):
            sender.send_frame(receivers[number % 2].mac, number, frame_size=1200)
        send_datagram(sender, BROADCAST_MAC, number)
        if number % DATAGRAMS_PER_BURST == 0:
            time.sleep(0.3)
            count_fragments()
    time.sleep(1.5)
    expected_count = DATAGRAM_COUNT * FRAGMENT_COUNT
    count_fragments()
    return counts != [expected_count] * 2, (
        f"the receivers got {counts} of {expected_count} broadcast fragments"
    )


run_scenario(check_bursts, AdoptionFleet)
