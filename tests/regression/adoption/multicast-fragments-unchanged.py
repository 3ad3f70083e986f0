#!/usr/bin/env python3
"""Two guests of an adopted host get IPv4 and IPv6 multicast fragments, which the classifier masks.

Without conntrack, each must get the frames unchanged. With it, each must get every payload. With
--control, conntrack stays off.
"""

import os
import struct

from adoption_setup import AdoptionFleet
from harness import parse_mac, poll_until, run_scenario, wait_for_delivery

FRAGMENT_SIZE = 1400
FRAGMENT_COUNT = 3
CONNTRACK_RULES = """table inet filter {
  chain forward { type filter hook forward priority 0; ct state established accept; }
}
"""


def make_ipv4_header(identification, offset, has_more):
    start = struct.pack("!BBHHHBB", 0x45, 0, 20 + FRAGMENT_SIZE, identification,
                        offset // 8 | has_more << 13, 64, 17)
    addresses = bytes([10, 0, 0, 1, 10, 0, 0, 255])
    checksum = -sum(struct.unpack("!9H", start + addresses)) % 0xFFFF
    return b"\x08\x00" + start + checksum.to_bytes(2, "big") + addresses


def make_ipv6_header(identification, offset, has_more):
    return (b"\x86\xdd" + struct.pack("!IHBB", 6 << 28, 8 + FRAGMENT_SIZE, 44, 64)
            + b"\xfd" + bytes(14) + b"\x01" + b"\xff\x02" + bytes(13) + b"\x01"
            + struct.pack("!BxHI", 17, offset | has_more, identification))


def make_fragments(sender, identification):
    return [
        parse_mac(destination_mac) + parse_mac(sender.mac)
        + make_header(identification, index * FRAGMENT_SIZE, index < FRAGMENT_COUNT - 1)
        + struct.pack("!HHHH", 9, 9, FRAGMENT_COUNT * FRAGMENT_SIZE, 0)
        + os.urandom(FRAGMENT_SIZE - 8)
        for destination_mac, make_header in (("ff:ff:ff:ff:ff:ff", make_ipv4_header),
                                             ("33:33:00:00:00:01", make_ipv6_header))
        for index in range(FRAGMENT_COUNT)
    ]


def is_delivered(sender, receivers, frames, compared_size):
    """Compares the last `compared_size` bytes of each frame."""
    for frame in frames:
        os.write(sender.descriptor, frame)
    expected = sorted(frame[-compared_size:] for frame in frames)
    received = [[] for _ in receivers]

    def has_all_frames():
        for receiver, tails in zip(receivers, received):
            tails += [frame[-compared_size:] for frame in receiver.read_frames()
                      if len(frame) > FRAGMENT_SIZE]
        return all(sorted(tails) == expected for tails in received)

    return poll_until(has_all_frames, 10)


def check_fragments(fleet, is_control):
    sender, *receivers = fleet.create_guests(1, 2, 2)
    fleet.apply_guests(sender, *receivers)
    fleet.adopt_hosts(*fleet.hosts)
    host = receivers[0].host
    host.run_shell("cd /proc/sys/net/bridge; echo 1 > bridge-nf-call-iptables; "
                   "echo 1 > bridge-nf-call-ip6tables")
    for receiver in receivers:
        wait_for_delivery(sender, receiver)
    is_unchanged = is_delivered(sender, receivers, make_fragments(sender, 1), 2 * FRAGMENT_SIZE)
    if not is_control:
        host.run_command("nft", "-f", "-", input_text=CONNTRACK_RULES)
    is_complete = is_delivered(sender, receivers, make_fragments(sender, 2), FRAGMENT_SIZE)
    return not (is_unchanged and is_complete), f"{is_unchanged=}, {is_complete=}"


run_scenario(check_fragments, AdoptionFleet)
