#!/usr/bin/env python3
"""The VXLAN device of a bridge on an adopted host is deleted, while its guests keep running.

With --control, the device is only set down.
"""

import socket
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import (BROADCAST_MAC, count_delivered, enter_namespace, parse_mac, run_scenario,
                     wait_for_delivery)

UDP_PORT = 9999


def count_datagrams_at_host(guest):
    """Sends 20 UDP broadcasts, and returns how many reach a socket of the guest's host."""
    with enter_namespace(guest.host.name):
        listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind(("", UDP_PORT))
    listener.settimeout(0.3)
    header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 28, 0, 64, 17, 0, bytes(4), b"\xff" * 4)
    checksum = 0xffff - sum(struct.unpack("!10H", header)) % 0xffff
    packet = (header[:10] + struct.pack("!H", checksum) + header[12:]
              + struct.pack("!4H", UDP_PORT, UDP_PORT, 8, 0))
    with open(guest.descriptor, "wb", buffering=0, closefd=False) as tap:
        for _ in range(20):
            tap.write(parse_mac(BROADCAST_MAC) + parse_mac(guest.mac) + b"\x08\x00" + packet)
    datagram_count = 0
    with listener:
        try:
            while True:
                listener.recv(100)
                datagram_count += 1
        except TimeoutError:
            return datagram_count


def check_rules(fleet, is_control):
    (host,) = fleet.create_hosts(1)
    host.create_bridge(100)
    denied, database, allowed = (TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
                                 for index in (1, 2, 3))
    fleet.apply_entries(
        format_network(100, 'default = "deny"\nrules = [{ source_tag = 10, action = "allow" }]'),
        format_vm("denied", denied), format_vm("database", database),
        format_vm("allowed", allowed, "tags = [10]"))
    fleet.adopt_hosts(host)
    wait_for_delivery(allowed, database)

    host.run_shell("ip link set vxlan100 down" if is_control else "ip link delete vxlan100")
    time.sleep(3)
    denied_count = count_delivered(denied, database)
    spoofed_count = count_delivered(denied, database, source_mac=allowed.mac)
    host_count = count_datagrams_at_host(denied)
    return denied_count + spoofed_count + host_count > 0, (
        f"{denied_count} of 20 denied frames and {spoofed_count} of 20 with another VM's source "
        f"were delivered, {host_count} of 20 datagrams reached the host's stack; "
        f"overlayd's error is {host.get_status()['error']!r}")


run_scenario(check_rules, AdoptionFleet)
