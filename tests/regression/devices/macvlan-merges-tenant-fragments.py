#!/usr/bin/env python3
"""Fragments of one network must never become part of a datagram on another network.

vm1 and vm3 are on h1, each on a macvlan device above its TAP port, as docs/datapath.md advises.
vm2 (network a) and vm4 (network b) are on h2 and use the same IPv4 address. Each sends one UDP
broadcast of two fragments with the same identification, and the four fragments are interleaved.
--control moves the TAP devices into the guests' namespaces instead.
"""

import socket
import struct
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated

DATAGRAM_COUNT = 10
FRAGMENT_SIZE = 1000
MORE_FRAGMENTS = 0x2000
PORT = 9000


def compute_checksum(header):
    total = sum(struct.unpack(f"!{len(header) // 2}H", header))
    return 0xFFFF - total % 0xFFFF


def build_fragments(vm_number, identification, fill_byte):
    datagram = struct.pack("!HHHH", PORT, PORT, 2 * FRAGMENT_SIZE, 0).ljust(
        2 * FRAGMENT_SIZE, fill_byte)
    link_header = b"\xff" * 6 + bytes.fromhex(format_mac(vm_number).replace(":", "")) + b"\x08\0"
    fragments = []
    for offset, flags in ((0, MORE_FRAGMENTS), (FRAGMENT_SIZE, 0)):
        header = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 20 + FRAGMENT_SIZE, identification,
                             flags | offset // 8, 64, socket.IPPROTO_UDP, 0,
                             socket.inet_aton("10.0.0.50"), socket.inet_aton("10.0.0.255"))
        header = header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]
        fragments.append(link_header + header + datagram[offset:offset + FRAGMENT_SIZE])
    return fragments


def receive_datagrams(receiver):
    datagrams = []
    try:
        while True:
            datagrams.append(receiver.recv(65536, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return datagrams


def run_test(is_control):
    fleet = DeviceFleet(
        2, [format_vm(1, 1, "a"), format_vm(2, 2, "a"), format_vm(3, 1, "b"), format_vm(4, 2, "b")]
    )
    fleet.start_hosts()
    receivers, senders = {}, {}
    for number in (1, 3):
        fleet.attach_guest(number, 1, moves_device=is_control)
        receivers[number] = open_socket(f"vm{number}", socket.AF_INET, socket.SOCK_DGRAM)
        receivers[number].bind(("", PORT))
    for number in (2, 4):
        fleet.attach_guest(number, 2, moves_device=True)
        senders[number] = open_socket(f"vm{number}", socket.AF_PACKET, socket.SOCK_RAW)
        senders[number].bind((f"tap{number}", 0))
    if count_ping_replies(2, 1) == 0 or count_ping_replies(4, 3) == 0:
        raise SetupError("a network does not carry pings")
    for identification in range(1, DATAGRAM_COUNT + 1):
        fragments = {2: build_fragments(2, identification, b"A"),
                     4: build_fragments(4, identification, b"B")}
        for number, index in ((2, 0), (4, 0), (4, 1), (2, 1)):
            senders[number].send(fragments[number][index])
            time.sleep(0.05)
    time.sleep(1)
    is_bug = False
    summaries = []
    for number, foreign_byte in ((1, b"B"), (3, b"A")):
        datagrams = receive_datagrams(receivers[number])
        foreign_count = sum(datagram.count(foreign_byte) for datagram in datagrams)
        is_bug |= foreign_count != 0 or len(datagrams) != DATAGRAM_COUNT
        summaries.append(f"vm{number} got {len(datagrams)} of {DATAGRAM_COUNT} datagrams, with "
                         f"{foreign_count} bytes of the other network")
    print(f"{'BUG' if is_bug else 'OK'}: {'; '.join(summaries)}")
    return int(is_bug)


run_isolated(run_test)
