#!/usr/bin/env python3
"""A VM that sends fragmented UDP broadcasts migrates. Its two receivers do not move.

The hosts have br_netfilter and one conntrack rule. With --control, they have no such rule.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import (BROADCAST_MAC, parse_mac, poll_until, run_command, run_scenario,
                     wait_for_delivery)

DATAGRAM_COUNT = 500
ARRIVAL_DATAGRAM_NUMBER = 200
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


def check_migration(fleet, is_control):
    mover, remote_peer, *receivers = fleet.create_guests(1, 2, 3, 3)
    for host in fleet.hosts:
        host.run_shell("echo 1 > /proc/sys/net/bridge/bridge-nf-call-iptables")
        if not is_control:
            host.run_command("nft", "-f", "-", input_text=CONNTRACK_RULES)
    fleet.apply_guests(mover, remote_peer, *receivers)
    fleet.adopt_hosts(*fleet.hosts)
    # As on a physical link, the packets of one batch arrive one after the other.
    run_command(*"tc qdisc add dev h3-eth0 root tbf rate 100mbit burst 1700 limit 4m".split())
    wait_for_delivery(mover, receivers[0])
    fleet.run_overlayctl("vm", "move", mover.port, remote_peer.host.name, "--wait")
    arrived = TapGuest(remote_peer.host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    for number in range(1, DATAGRAM_COUNT + 1):
        send_datagram(mover if number < ARRIVAL_DATAGRAM_NUMBER else arrived, BROADCAST_MAC, number)
        time.sleep(0.004)
    time.sleep(1.5)
    expected_count = DATAGRAM_COUNT * FRAGMENT_COUNT
    counts = [0, 0]

    def has_all_fragments():
        for index, receiver in enumerate(receivers):
            counts[index] += sum(len(frame) > FRAGMENT_SIZE for frame in receiver.read_frames())
        return min(counts) >= expected_count

    poll_until(has_all_fragments, 10)
    return counts != [expected_count] * 2, (
        f"two guests of a third host got {counts} of {expected_count} fragments"
    )


run_scenario(check_migration, AdoptionFleet)
