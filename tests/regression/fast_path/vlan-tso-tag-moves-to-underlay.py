#!/usr/bin/env python3
"""A guest's VLAN-tagged TCP must arrive with its tag, and not tag the underlay.

A guest with TCP segmentation offload, the default of virtio-net, sends 50 packets of 3 segments on
its VLAN 5 to a guest of another adopted host. A packet socket on the underlay's end of the sender's
uplink counts the tunnel packets with an outer VLAN tag. With --control, the guest sends the same
segments one by one. With --kernel, no host is adopted. With --ipv6, the packets are IPv6. With
--unmanaged-receiver, only the sender's host is adopted.
"""

import collections
import contextlib
import os
import socket
import struct
import sys
import time

from fast_path_setup import disable_uplink_offloads, make_ip_frame, set_stage, wait_for_fast_path
from harness import IFF_TAP_NO_PI, Fleet, TapGuest, open_socket, run_scenario

IFF_VNET_HDR = 0x4000
ETH_P_ALL, SOL_PACKET, PACKET_AUXDATA, TP_STATUS_VLAN_VALID = 3, 263, 8, 0x10
VLAN_ID, PACKET_COUNT, SEGMENTS_PER_PACKET, SEGMENT_SIZE = 5, 50, 3, 1000
VLAN_TAG = struct.pack("!HH", 0x8100, VLAN_ID)
IS_IPV6 = "--ipv6" in sys.argv
TCP_OFFSET = 18 + (40 if IS_IPV6 else 20)


def send_packet(sender, receiver, first_index, segment_count):
    segment = struct.pack("!HHIIBBHHH", 40000, 80, first_index * SEGMENT_SIZE, 1, 0x50, 0x10, 1000,
                          0, 0) + os.urandom(segment_count * SEGMENT_SIZE)
    frame = make_ip_frame(sender, receiver, socket.IPPROTO_TCP, segment, IS_IPV6, is_partial=True)
    gso_type, gso_size = (4 if IS_IPV6 else 1, SEGMENT_SIZE) if segment_count > 1 else (0, 0)
    virtio_header = struct.pack("<BBHHHH", 1, gso_type, TCP_OFFSET + 20, gso_size, TCP_OFFSET, 16)
    os.write(sender.descriptor, virtio_header + frame[:12] + VLAN_TAG + frame[12:])


def count_outer_tags(capture):
    counts = collections.Counter()
    with contextlib.suppress(BlockingIOError):
        while True:
            _, control_messages, _, _ = capture.recvmsg(65536, 64, socket.MSG_DONTWAIT)
            status, *_, tci, _ = struct.unpack("IIIHHHH", control_messages[0][2])
            if status & TP_STATUS_VLAN_VALID:
                counts[tci & 0xFFF] += 1
    return dict(counts)


def check_tags(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender = TapGuest(hosts[0], tap_flags=IFF_TAP_NO_PI | IFF_VNET_HDR)
    receiver = TapGuest(hosts[1])
    disable_uplink_offloads(*hosts)
    fleet.apply_inventory()
    if "--unmanaged-receiver" in sys.argv:
        sender.host.take_over()
        wait_for_fast_path(sender)
    elif "--kernel" not in sys.argv:
        fleet.adopt_hosts()
        for stage in ("expanded", "switched"):
            set_stage(fleet, stage)
        wait_for_fast_path(sender, receiver)
    capture = open_socket("underlay", socket.AF_PACKET, socket.SOCK_RAW, 0)
    capture.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
    capture.bind(("h1-eth0", ETH_P_ALL))

    total_count = PACKET_COUNT * SEGMENTS_PER_PACKET
    frames = []
    for index in range(0, total_count, SEGMENTS_PER_PACKET):
        # The first segments stand for the connection's handshake.
        if is_control or index < 3 * SEGMENTS_PER_PACKET:
            for offset in range(SEGMENTS_PER_PACKET):
                send_packet(sender, receiver, index + offset, 1)
        else:
            send_packet(sender, receiver, index, SEGMENTS_PER_PACKET)
        time.sleep(0.05)
        frames += receiver.read_frames()
    time.sleep(3)
    frames = [frame for frame in frames + receiver.read_frames() if len(frame) > SEGMENT_SIZE]
    tagged_count = sum(frame[12:16] == VLAN_TAG for frame in frames)
    outer_tags = count_outer_tags(capture)
    return tagged_count != total_count or len(frames) != total_count or outer_tags, (
        f"of {total_count} segments on VLAN {VLAN_ID}, {tagged_count} arrived with their tag and "
        f"{len(frames) - tagged_count} without it; packets on the underlay by outer VLAN tag: "
        f"{outer_tags}")


run_scenario(check_tags, Fleet, timeout_s=110)
