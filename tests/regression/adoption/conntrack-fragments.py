#!/usr/bin/env python3
"""Fragmented IPv6 datagrams cross an adopted host that has br_netfilter and a stateful firewall.

The same frames are counted before and after `take-over`. With --control, no rule uses conntrack.
"""

import itertools
import os
import socket
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import SetupError, parse_mac, run_scenario, wait_for_delivery

DATAGRAM_COUNT = 20
DATAGRAM_SIZE = 3000
FRAGMENT_SIZE = 1448
FRAME_COUNT = 3 * DATAGRAM_COUNT
PROTOCOL_FRAGMENT = 44
IDENTIFIERS = itertools.count(1)


def build_fragments(sender, destination_mac, destination_ip):
    datagram = struct.pack("!4H", 9, 9, DATAGRAM_SIZE + 8, 1) + bytes(DATAGRAM_SIZE)
    addresses = b"".join(
        socket.inet_pton(socket.AF_INET6, text)
        for text in (f"fd00::{sender.mac[-1]}", destination_ip)
    )
    identifier = next(IDENTIFIERS)
    for offset in range(0, len(datagram), FRAGMENT_SIZE):
        payload = datagram[offset:offset + FRAGMENT_SIZE]
        has_more = offset + FRAGMENT_SIZE < len(datagram)
        yield (
            parse_mac(destination_mac)
            + parse_mac(sender.mac)
            + b"\x86\xdd"
            + struct.pack("!IHBB", 6 << 28, len(payload) + 8, PROTOCOL_FRAGMENT, 64)
            + addresses
            + struct.pack("!BBHI", socket.IPPROTO_UDP, 0, offset | has_more, identifier)
            + payload
        )


def count_fragments(sender, receiver, is_multicast=False):
    destination = (
        ("33:33:00:00:00:01", "ff02::1")
        if is_multicast
        else (receiver.mac, f"fd00::{receiver.mac[-1]}")
    )
    receiver.read_frames()
    for _ in range(DATAGRAM_COUNT):
        for frame in build_fragments(sender, *destination):
            os.write(sender.descriptor, frame)
        time.sleep(0.005)
    time.sleep(0.3)
    return sum(
        frame[12:14] == b"\x86\xdd" and frame[20] == PROTOCOL_FRAGMENT
        for frame in receiver.read_frames()
    )


def check_fragments(fleet, is_control):
    first, second, third = fleet.create_hosts(3)
    for host in fleet.hosts:
        host.create_bridge(100)
    # 1 is the default once the br_netfilter module is loaded. The rule drops nothing.
    first.run_shell("sysctl -w net.bridge.bridge-nf-call-ip6tables=1")
    if not is_control:
        first.run_shell(
            "nft add table inet host; "
            "nft add chain inet host input '{ type filter hook input priority 0; }'; "
            "nft add rule inet host input ct state established accept"
        )
    guests = [
        TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
        for index, host in enumerate((first, first, second, third), 1)
    ]
    sender, neighbor, remote, multicast_sender = guests
    fleet.apply_entries(
        format_network(100, 'rules = [{ destination_tag = 9, action = "deny" }]'),
        *(format_vm(guest.port, guest) for guest in guests),
    )

    def measure_delivery():
        return (
            count_fragments(sender, remote),
            count_fragments(sender, neighbor),
            count_fragments(multicast_sender, neighbor, is_multicast=True),
        )

    for guest in guests[1:]:
        wait_for_delivery(sender, guest)
    expected = (FRAME_COUNT,) * 3
    if (kernel_counts := measure_delivery()) != expected:
        raise SetupError(f"kernel VXLAN delivered {kernel_counts}, expected {expected}")
    fleet.adopt_hosts(second, third)
    first.start_daemon()
    result = first.run_adopt("take-over", check=False)
    if result.returncode == 3:
        return False, f"take-over refused: {' '.join(result.stderr.split())}"
    result.check_returncode()
    counts = measure_delivery()
    fleet.run_overlayctl("vm", "set-tags", neighbor.port, "9", "--wait")
    denied_counts = measure_delivery()[1:]
    return counts != expected or any(denied_counts), (
        f"of {FRAME_COUNT} IPv6 fragments each, {counts[0]} reached a remote guest, a remote "
        f"multicast arrived as {counts[2]} copies, and "
        f"a deny rule passed {denied_counts[0]} from a "
        f"local and {denied_counts[1]} from a remote guest"
    )


run_scenario(check_fragments, AdoptionFleet)
