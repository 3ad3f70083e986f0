#!/usr/bin/env python3
"""A live migration must lose no multicast in a network that has an IGMP querier.

The bridges have their default settings, and the sender's guest is the querier. The member migrates
from h2 to h3, and repeats its IGMP report 1.5 s after its RARP. With --control, nobody queries.
With --bridge-querier, the bridges query instead (`mcast_querier 1`).
"""

import os
import socket
import struct
import sys
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, SetupError, parse_mac, run_scenario, wait_for_delivery

GROUP = "239.5.5.5"
ROUTER_ALERT = bytes.fromhex("94040000")
QUERY_TYPE, REPORT_TYPE = 0x11, 0x16
DATAGRAM_COUNT = 300
PAUSE_INDEX, RESUME_INDEX = 100, 200
# 20 ms suffice on an idle machine.
REPORT_DELAY_S = 1.5
HAS_BRIDGE_QUERIER = "--bridge-querier" in sys.argv


def insert_checksum(data, offset):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF
    return data[:offset] + struct.pack("!H", 0xFFFF - total) + data[offset + 2:]


def send_multicast(guest, group, protocol, payload, options=b""):
    destination = socket.inet_aton(group)
    header = struct.pack("!BBHIBBH", 0x45 + len(options) // 4, 0, 20 + len(options) + len(payload),
                         0, 1, protocol, 0)
    header += bytes([10, 0, 0, parse_mac(guest.mac)[5]]) + destination + options
    frame = (b"\x01\x00\x5e" + destination[1:] + parse_mac(guest.mac) + b"\x08\x00"
             + insert_checksum(header, 10) + payload)
    os.write(guest.descriptor, frame.ljust(60, b"\0"))


def send_igmp(guest, message_type, group, destination):
    message = struct.pack("!BBH", message_type, 5, 0) + socket.inet_aton(group)
    send_multicast(guest, destination, socket.IPPROTO_IGMP, insert_checksum(message, 2),
                   ROUTER_ALERT)


def read_datagram_numbers(guest):
    return [int.from_bytes(frame[42:46], "big") for frame in guest.read_frames()
            if frame[12:14] == b"\x08\x00" and frame[23] == socket.IPPROTO_UDP]


def check_migration(fleet, is_control):
    sender, member, _ = guests = fleet.create_guests(1, 2, 3)
    for host in fleet.hosts if HAS_BRIDGE_QUERIER and not is_control else ():
        host.run_shell("ip link set br100 type bridge mcast_query_response_interval 50; "
                       "ip link set br100 type bridge mcast_querier 1")
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    for guest in guests[1:]:
        wait_for_delivery(sender, guest)
    if not is_control and not HAS_BRIDGE_QUERIER:
        send_igmp(sender, QUERY_TYPE, "0.0.0.0", "224.0.0.1")
    time.sleep(0.2)
    send_igmp(member, REPORT_TYPE, GROUP, GROUP)
    fleet.run_overlayctl("vm", "move", member.port, "h3", "--wait")
    arrived = TapGuest(fleet.hosts[2], 100, member.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    numbers = []
    for number in range(DATAGRAM_COUNT):
        if number == PAUSE_INDEX:
            time.sleep(0.2)
            numbers = read_datagram_numbers(member)
            if numbers != list(range(PAUSE_INDEX)):
                raise SetupError(f"{len(numbers)} of {PAUSE_INDEX} datagrams arrived on h2")
        if number == RESUME_INDEX:
            arrived.send_frame(BROADCAST_MAC, 0)
            time.sleep(REPORT_DELAY_S)
            send_igmp(arrived, REPORT_TYPE, GROUP, GROUP)
        send_multicast(sender, GROUP, socket.IPPROTO_UDP,
                       struct.pack("!HHHHI", 9999, 9999, 12, 0, number))
        time.sleep(0.002)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    numbers += read_datagram_numbers(arrived)
    return numbers != list(range(DATAGRAM_COUNT)), (
        f"{len(set(numbers))} of {DATAGRAM_COUNT} datagrams arrived, in {len(numbers)} copies")


run_scenario(check_migration, AdoptionFleet)
