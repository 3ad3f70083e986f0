#!/usr/bin/env python3
"""The frames of one IPv6 flow must reach one queue of a multiqueue TAP device, in order.

Each of 8 TCP flows alternates segments of 1,000 and 100 bytes. The receiving guest has 4 queues, as
with virtio-net `queues=4`, and reads them in turn every 10 frames. With --control, the hosts stay
on kernel VXLAN. With --ipv4, the flows are IPv4.
"""

import collections
import contextlib
import fcntl
import os
import socket
import struct
import sys
import time

from fast_path_setup import (count_reordered, disable_uplink_offloads, make_ip_frame,
                             serialize_links, wait_for_fast_path)
from harness import IFF_TAP_NO_PI, TUNSETIFF, Fleet, SetupError, TapGuest, run_scenario

IFF_MULTI_QUEUE = 0x100
QUEUE_COUNT, FLOW_COUNT, SEGMENT_COUNT = 4, 8, 100
IS_IPV6 = "--ipv4" not in sys.argv
TCP_OFFSET = 54 if IS_IPV6 else 34


def open_queue(guest):
    with guest.host.enter_namespace():
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF,
                struct.pack("16sH22x", guest.port.encode(), IFF_TAP_NO_PI | IFF_MULTI_QUEUE))
    return descriptor


def check_order(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender = TapGuest(hosts[0])
    receiver = TapGuest(hosts[1], tap_flags=IFF_TAP_NO_PI | IFF_MULTI_QUEUE)
    queues = [receiver.descriptor] + [open_queue(receiver) for _ in range(QUEUE_COUNT - 1)]
    disable_uplink_offloads(*hosts)
    serialize_links(sender, receiver)
    fleet.apply_inventory()
    for guest in (sender, receiver):
        guest.announce_address()
    if not is_control:
        fleet.adopt_hosts()
        wait_for_fast_path(sender, receiver)

    numbers_by_port, queues_by_port = collections.defaultdict(list), collections.defaultdict(set)

    def read_queues():
        for index, descriptor in enumerate(queues):
            with contextlib.suppress(BlockingIOError):
                while frame := os.read(descriptor, 65536):
                    if len(frame) > 150 and frame[TCP_OFFSET + 2:TCP_OFFSET + 4] == b"\0\x50":
                        port, _, number = struct.unpack_from("!HHI", frame, TCP_OFFSET)
                        numbers_by_port[port].append(number)
                        queues_by_port[port].add(index)

    for port in range(40000, 40000 + FLOW_COUNT):
        for number in range(SEGMENT_COUNT):
            segment = struct.pack("!HHIIBBHHH", port, 80, number, 1, 0x50, 0x18, 1000, 0, 0)
            segment += bytes(100 if number % 2 else 1000)
            os.write(sender.descriptor,
                     make_ip_frame(sender, receiver, socket.IPPROTO_TCP, segment, IS_IPV6))
            time.sleep(0.001)
            if number % 10 == 9:
                read_queues()
    time.sleep(0.5)
    read_queues()
    received_count = sum(map(len, numbers_by_port.values()))
    if received_count != FLOW_COUNT * SEGMENT_COUNT:
        raise SetupError(f"{received_count} of {FLOW_COUNT * SEGMENT_COUNT} segments arrived")
    split_count = sum(len(indexes) > 1 for indexes in queues_by_port.values())
    reordered_count = sum(map(count_reordered, numbers_by_port.values()))
    return split_count > 0, (f"{split_count} of {FLOW_COUNT} flows used more than one TAP queue, "
                             f"and {reordered_count} of {received_count} segments were reordered")


run_scenario(check_order, Fleet, timeout_s=110)
