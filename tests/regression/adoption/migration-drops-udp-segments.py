#!/usr/bin/env python3
"""A neighbor sends UDP with segmentation offload to a guest in the downtime of its migration.

The guest's TAP device has the offloads that a current QEMU enables for virtio-net. With --control,
it lacks UDP segmentation offload.
"""

import fcntl
import os
import socket
import time

from adoption_setup import ETHER_TYPE, AdoptionFleet, LinuxGuest, TapGuest
from harness import (BROADCAST_MAC, IFF_TAP_NO_PI, SetupError, enter_namespace, parse_mac,
                     run_scenario)

IFF_VNET_HDR = 0x4000
TUNSETOFFLOAD = 0x400454D0
CHECKSUM_AND_TCP_OFFLOADS = 0x07
UDP_OFFLOADS = 0x60
UDP_SEGMENT = 103
VIRTIO_HEADER_SIZE = 10
HEADERS_SIZE = VIRTIO_HEADER_SIZE + 14 + 20 + 8
SEGMENT_SIZE = 1200
MOVER_MAC = "52:54:00:00:00:01"


def start_mover(host, offloads):
    guest = TapGuest(host, 100, MOVER_MAC, "vnet1", tap_flags=IFF_TAP_NO_PI | IFF_VNET_HDR)
    fcntl.ioctl(guest.descriptor, TUNSETOFFLOAD, offloads)
    return guest


def send_datagrams(sender):
    """Sends 100 datagrams in 10 calls."""
    with enter_namespace(sender.name), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as source:
        source.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SEGMENT_SIZE)
        for _ in range(10):
            source.sendto(b"u" * 10 * SEGMENT_SIZE, ("10.0.0.1", 9))
    time.sleep(0.1)


def count_datagrams(guest):
    return sum(
        (len(packet) - HEADERS_SIZE) // SEGMENT_SIZE
        for packet in guest.read_frames()
        if packet.endswith(b"uuuu")
    )


def check_migration(fleet, is_control):
    offloads = CHECKSUM_AND_TCP_OFFLOADS | (0 if is_control else UDP_OFFLOADS)
    old_host, new_host = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100)
    mover = start_mover(old_host, offloads)
    neighbor = LinuxGuest(old_host, 100, "52:54:00:00:00:02", "vnet2", 2)
    neighbor.run_shell(f"ip neighbour add 10.0.0.1 lladdr {MOVER_MAC} dev eth0")
    fleet.apply_guests(mover, neighbor)
    fleet.adopt_hosts(old_host, new_host)
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    arrived = start_mover(new_host, offloads)
    time.sleep(1.5)
    send_datagrams(neighbor)
    if (datagram_count := count_datagrams(mover)) != 100:
        raise SetupError(f"{datagram_count} of 100 datagrams arrived before the downtime")

    send_datagrams(neighbor)
    os.write(
        arrived.descriptor,
        bytes(VIRTIO_HEADER_SIZE)
        + parse_mac(BROADCAST_MAC)
        + parse_mac(MOVER_MAC)
        + ETHER_TYPE
        + bytes(50),
    )
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    datagram_count = count_datagrams(arrived)
    return (
        datagram_count != 100,
        f"{datagram_count} of 100 datagrams of the downtime followed the guest",
    )


run_scenario(check_migration, AdoptionFleet)
