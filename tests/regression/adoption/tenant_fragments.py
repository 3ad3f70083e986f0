"""Sends two tenants' IPv4 fragments to an adopted host that has br_netfilter and conntrack.

Both tenants use the same IP addresses and identification, and their fragments interleave. With
--control, the identifications differ. With --kernel, the hosts are not adopted.
"""

import os
import struct
import sys
import time

from adoption_setup import TapGuest, format_network, format_vm
from harness import parse_mac, wait_for_delivery

PAYLOAD_SIZE = 800
MORE_FRAGMENTS = 0x2000
TEXTS = (b"tenant-a", b"tenant-b")
TEXT_COUNT = PAYLOAD_SIZE // len(TEXTS[0])


def send_fragment(sender, receiver, identification, is_first, text):
    header = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 20 + PAYLOAD_SIZE, identification,
                         MORE_FRAGMENTS if is_first else PAYLOAD_SIZE // 8, 64, 253, 0,
                         10, 0, 0, 1, 10, 0, 0, 2)
    checksum = 0xffff - sum(struct.unpack("!10H", header)) % 0xffff
    os.write(sender.descriptor, parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x08\x00"
             + header[:10] + struct.pack("!H", checksum) + header[12:] + text * TEXT_COUNT)
    time.sleep(0.1)


def check_isolation(fleet, is_control, *take_over_options):
    first_pair = fleet.create_guests(1, 2)
    for host in fleet.hosts:
        host.create_bridge(200)
    pairs = (first_pair, [TapGuest(guest.host, 200, guest.mac, f"{guest.port}b")
                          for guest in first_pair])
    fleet.apply_entries(
        format_network(100), format_network(200),
        *(format_vm(guest.port, guest) for pair in pairs for guest in pair),
    )
    fleet.hosts[1].run_shell(
        "sysctl -qw net.bridge.bridge-nf-call-iptables=1; nft add table inet firewall; "
        "nft 'add chain inet firewall input { type filter hook input priority 0; }'; "
        "nft add rule inet firewall input ct state established accept")
    for host in () if "--kernel" in sys.argv else fleet.hosts:
        host.start_daemon()
        host.run_adopt("take-over", *take_over_options)
    for pair in pairs:
        wait_for_delivery(*pair)
    for index, is_first in ((0, True), (1, True), (1, False), (0, False)):
        send_fragment(*pairs[index], 7 + index * is_control, is_first, TEXTS[index])
    time.sleep(1)
    contents = [b"".join(receiver.read_frames()) for _, receiver in pairs]
    counts = [[content.count(text) // TEXT_COUNT for text in TEXTS] for content in contents]
    expected = [[2, 0], [0, 2]]
    return counts != expected, f"fragments by receiver and tenant: {counts}, expected {expected}"
