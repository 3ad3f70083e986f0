#!/usr/bin/env python3
"""An adopted host must deliver the frames that kernel VXLAN delivered beyond a route's MTU.

The route to an unmanaged peer has `mtu 1500`. Kernel VXLAN fragments the outer packet of a frame
that can get no ICMP error: one that is not IP, or IPv4 multicast with DF. With --control, the route
has no MTU.
"""

import os
import socket
import struct
import time

from fast_path_setup import compute_checksum
from harness import (Fleet, SetupError, SwitchedUnderlay, TapGuest, count_delivered, parse_mac,
                     run_scenario, wait_for_delivery)

FRAME_COUNT = 20


def count_full_size_frames(sender, receiver):
    """Returns the delivered counts of non-IP frames and of multicast packets."""
    wait_for_delivery(sender, receiver)
    non_ip_count = count_delivered(sender, receiver, FRAME_COUNT, frame_size=1514)
    header = struct.pack("!BBHHHBB", 0x45, 0, 1500, 1, 0x4000, 64, socket.IPPROTO_UDP)
    addresses = socket.inet_aton("10.0.0.1") + socket.inet_aton("239.1.1.1")
    frame = (parse_mac("01:00:5e:01:01:01") + parse_mac(sender.mac) + b"\x08\x00" + header
             + struct.pack("!H", compute_checksum(header + addresses)) + addresses
             + struct.pack("!4H", 5000, 5000, 1480, 0) + bytes(1472))
    for _ in range(FRAME_COUNT):
        os.write(sender.descriptor, frame)
    time.sleep(0.5)
    return non_ip_count, receiver.read_frames().count(frame)


def check_delivery(fleet, is_control):
    sender, receiver = map(TapGuest, fleet.create_hosts(2, underlay=SwitchedUnderlay))
    if not is_control:
        sender.host.run_shell(f"ip route add {receiver.host.address} dev eth0 mtu 1500")
    fleet.apply_inventory()
    kernel_counts = count_full_size_frames(sender, receiver)
    if kernel_counts != (FRAME_COUNT, FRAME_COUNT):
        raise SetupError(f"kernel VXLAN delivered {kernel_counts} of {FRAME_COUNT} frames")
    sender.host.take_over()
    time.sleep(1)
    counts = count_full_size_frames(sender, receiver)
    return counts != kernel_counts, (
        f"{counts[0]} of {FRAME_COUNT} non-IP frames and {counts[1]} of {FRAME_COUNT} multicast "
        "packets arrived; kernel VXLAN delivered all")


run_scenario(check_delivery, Fleet, timeout_s=110)
