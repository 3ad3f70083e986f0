#!/usr/bin/env python3
"""An adopted VM migrates while a guest of its old host sends it fragmented UDP datagrams.

The hosts have br_netfilter and one conntrack rule. With --control, they have no such rule.
"""

import collections
import os
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import parse_mac, poll_until, run_scenario, wait_for_delivery

DATAGRAM_COUNT = 1000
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
        addresses = bytes([10, 0, 0, 1, 10, 0, 0, 2])
        checksum = -sum(struct.unpack("!9H", start + addresses)) % 0xFFFF
        payload = struct.pack("!HHHH", 9, 9, udp_size, 0) if index == 0 else b""
        os.write(
            sender.descriptor,
            parse_mac(destination_mac) + parse_mac(sender.mac) + b"\x08\x00" + start
            + checksum.to_bytes(2, "big") + addresses + payload.ljust(FRAGMENT_SIZE, b"\0"),
        )


def check_migration(fleet, is_control):
    mover, sender, remote_peer = fleet.create_guests(1, 1, 2)
    for host in fleet.hosts:
        host.run_shell("echo 1 > /proc/sys/net/bridge/bridge-nf-call-iptables")
        if not is_control:
            host.run_command("nft", "-f", "-", input_text=CONNTRACK_RULES)
    fleet.apply_guests(mover, sender, remote_peer)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(sender, remote_peer)
    fleet.run_overlayctl("vm", "move", mover.port, remote_peer.host.name, "--wait")
    arrived = TapGuest(remote_peer.host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    frames = []
    for number in range(1, DATAGRAM_COUNT + 1):
        if number == ARRIVAL_DATAGRAM_NUMBER:
            arrived.send_frame(remote_peer.mac, 0)
        send_datagram(sender, mover.mac, number)
        frames += (mover if number < ARRIVAL_DATAGRAM_NUMBER else arrived).read_frames()
        time.sleep(0.002)
    time.sleep(1.5)
    counts = collections.Counter()

    def has_all_fragments():
        frames.extend(arrived.read_frames())
        counts.update(frame[18:22] for frame in frames if len(frame) > FRAGMENT_SIZE)
        frames.clear()
        return len(counts) == DATAGRAM_COUNT * FRAGMENT_COUNT

    poll_until(has_all_fragments, 10)
    repeated_count = sum(count > 1 for count in counts.values())
    lost_count = DATAGRAM_COUNT * FRAGMENT_COUNT - len(counts)
    return repeated_count + lost_count != 0, (
        f"of {DATAGRAM_COUNT * FRAGMENT_COUNT} fragments, {repeated_count} were repeated "
        f"and {lost_count} lost"
    )


run_scenario(check_migration, AdoptionFleet)
