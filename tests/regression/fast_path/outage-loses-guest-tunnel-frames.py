#!/usr/bin/env python3
"""Frames that are sent again after an outage must arrive unchanged, in order and once.

A guest runs a tunnel of its own (IP-in-IP as Calico does, or VXLAN with --vxlan), and leaves the
inner UDP checksum to virtio-net's checksum offload. It sends 200 frames a second for 5 s, and the
underlay drops everything for 1 s. With --control, the guest computes the checksum itself. With
--no-outage, the underlay drops nothing. With --late-offload, the guest computes the checksum until
the outage has begun, so that the last delivered frame is an ordinary one.
"""

import os
import socket
import struct
import sys
import threading
import time

from fast_path_setup import (compute_checksum, count_reordered, disable_uplink_offloads,
                             make_ip_frame, serialize_links, set_stage, wait_for_fast_path)
from harness import IFF_TAP_NO_PI, Fleet, TapGuest, parse_mac, run_scenario

IFF_VNET_HDR = 0x4000
FRAME_COUNT, PAYLOAD_SIZE = 1000, 200
IS_VXLAN, IS_LATE_OFFLOAD = "--vxlan" in sys.argv, "--late-offload" in sys.argv


def make_tunnel_frame(sender, receiver, number, is_partial):
    datagram = struct.pack("!HHHHI", 1000, 2000, 8 + PAYLOAD_SIZE, 0, number)
    inner = make_ip_frame(sender, receiver, socket.IPPROTO_UDP,
                          datagram.ljust(8 + PAYLOAD_SIZE, b"x"), is_partial=is_partial)
    protocol, payload = socket.IPPROTO_IPIP, inner[14:]
    if IS_VXLAN:
        protocol = socket.IPPROTO_UDP
        payload = struct.pack("!HHHHII", 50000, 8472, 16 + len(inner), 0, 8 << 24, 1 << 8) + inner
    header = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(payload), number, 0, 64, protocol)
    addresses = bytes([172, 16, 0, 1, 172, 16, 0, 2])
    return (parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x08\x00" + header
            + struct.pack("!H", compute_checksum(header + addresses)) + addresses + payload)


def check_frames(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender = TapGuest(hosts[0], tap_flags=IFF_TAP_NO_PI | IFF_VNET_HDR)
    receiver = TapGuest(hosts[1])
    disable_uplink_offloads(*hosts)
    serialize_links(sender, receiver)
    fleet.apply_inventory()
    fleet.adopt_hosts()
    for stage in ("expanded", "switched"):
        set_stage(fleet, stage)
    wait_for_fast_path(sender, receiver)

    outage_started = threading.Event()

    def run_outage():
        fleet.underlay.add_fault("ip protocol udp")
        outage_started.set()
        time.sleep(1)
        fleet.underlay.remove_faults()

    if "--no-outage" not in sys.argv:
        threading.Timer(2, run_outage).start()
    for number in range(FRAME_COUNT):
        is_partial = not is_control and (outage_started.is_set() or not IS_LATE_OFFLOAD)
        frame = make_tunnel_frame(sender, receiver, number, is_partial)
        virtio_header = struct.pack("<BBHHHH", is_partial, 0, 0, 0,
                                    len(frame) - 8 - PAYLOAD_SIZE, 6)
        os.write(sender.descriptor, virtio_header + frame)
        time.sleep(0.005)
    time.sleep(4)
    frames = [frame for frame in receiver.read_frames() if len(frame) > PAYLOAD_SIZE]
    numbers = [int.from_bytes(frame[-PAYLOAD_SIZE:][:4], "big") for frame in frames]
    faults = {
        "corrupted": sum(frame != make_tunnel_frame(sender, receiver, number, False)
                         for frame, number in zip(frames, numbers)),
        "lost": FRAME_COUNT - len(set(numbers)),
        "repeated": len(numbers) - len(set(numbers)),
        "reordered": count_reordered(numbers),
    }
    counters = sender.host.get_counters()
    return any(faults.values()), (
        f"of {FRAME_COUNT} frames: {faults}; the sender counts {counters.get('fences', 0)} fences "
        f"and {counters.get('resent', 0)} frames sent again")


run_scenario(check_frames, Fleet, timeout_s=110)
