#!/usr/bin/env python3
"""A flow must keep its order behind a guest port's fq_codel qdisc.

The receiver's TAP device is shaped to 200 kbit/s, with fq_codel below the shaper. One IPv4 TCP flow
sends 10 segments of 1,000 bytes and then one of 100 bytes, 8 times. With --control, every segment
has 1,000 bytes, so none is decapsulated at the uplink. The script runs on Debian's Linux 6.12 in
QEMU, which has sch_fq_codel.
"""

import os
import socket
import struct
import time

from fast_path_setup import (count_reordered, disable_uplink_offloads, make_ip_frame,
                             run_scenario_on_debian, serialize_links, wait_for_fast_path)
from harness import SetupError, TapGuest

BURST_COUNT, BURST_SIZE = 8, 11


def check_order(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender, receiver = (TapGuest(host) for host in hosts)
    disable_uplink_offloads(*hosts)
    # As a NIC's RSS does, this gives each received packet the hash of its outer headers.
    serialize_links(sender, receiver)
    receiver.host.run_shell(f"""
        tc qdisc add dev {receiver.port} root handle 1: tbf rate 200kbit burst 1600 limit 1m
        tc qdisc add dev {receiver.port} parent 1:1 fq_codel target 1s interval 10s""")
    fleet.apply_inventory()
    fleet.adopt_hosts()
    wait_for_fast_path(sender, receiver)
    for number in range(BURST_COUNT * BURST_SIZE):
        is_last = number % BURST_SIZE == BURST_SIZE - 1
        segment = struct.pack("!HHIIBBHHH", 40000, 80, number, 1, 0x50, 0x18, 1000, 0, 0)
        segment += bytes(100 if is_last and not is_control else 1000)
        os.write(sender.descriptor, make_ip_frame(sender, receiver, socket.IPPROTO_TCP, segment))
        time.sleep(1 if is_last else 0.01)
    numbers = [int.from_bytes(frame[38:42], "big") for frame in receiver.read_frames()
               if len(frame) > 150]
    if len(numbers) != BURST_COUNT * BURST_SIZE:
        raise SetupError(f"{len(numbers)} of {BURST_COUNT * BURST_SIZE} segments arrived")
    reordered_count = count_reordered(numbers)
    return reordered_count, f"{reordered_count} of {len(numbers)} segments were reordered"


run_scenario_on_debian(check_order, ("sch_tbf", "sch_fq_codel"))
