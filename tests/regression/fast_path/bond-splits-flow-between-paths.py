#!/usr/bin/env python3
"""The slow and the fast path must send one flow through one member of a bond.

The sender's uplink is a bond with `xmit_hash_policy encap3+4`, and one of its two members has a
backlog, which a tbf provides. Each of 16 TCP flows sends 10 segments, of which 3 have an IP
option, so that they take the slow path. With --control, the policy is layer3+4. With --kernel, no
host is adopted. The script runs on Debian's Linux 6.12 in QEMU, which has the bonding module.
"""

import collections
import os
import socket
import struct
import sys
import time

from fast_path_setup import (compute_checksum, count_reordered, make_ip_frame,
                             run_scenario_on_debian, wait_for_fast_path)
from harness import CONTROLLER_ADDRESS, RoutedUnderlay, SetupError, TapGuest

FLOW_COUNT, SEGMENT_COUNT = 16, 10


def add_ip_option(frame):
    header = bytearray(frame[14:34] + b"\1\1\1\1")
    header[0], header[10:12] = 0x46, bytes(2)
    header[2:4] = struct.pack("!H", len(frame) - 10)
    header[10:12] = struct.pack("!H", compute_checksum(bytes(header)))
    return frame[:14] + header + frame[34:]


def check_order(fleet, is_control):
    class BondedUnderlay(RoutedUnderlay):
        def connect_host(self, host):
            if host.index != 1:
                return super().connect_host(host)
            links = [self.create_link(host, name) for name in ("eth0", "eth1")]
            policy = "layer3+4" if is_control else "encap3+4"
            for namespace, members in ((self, links), (host, ("eth0", "eth1"))):
                namespace.run_shell(
                    f"ip link add bond1 mtu {self.mtu} up type bond mode balance-xor "
                    f"xmit_hash_policy {policy}\n" + "\n".join(
                        f"ip link set {name} down; ip link set {name} master bond1"
                        for name in members))
            self.run_shell(f"ip route add {host.address} dev bond1")
            host.run_shell(f"""ip address add {host.address}/32 dev bond1
                ip route add default via {CONTROLLER_ADDRESS} dev bond1 onlink""")
            for namespace, pattern in ((self, "h1-eth*"), (host, "eth*")):
                namespace.set_receive_cpu(pattern, 0)

    hosts = fleet.create_hosts(2, underlay=BondedUnderlay)
    sender, receiver = (TapGuest(host) for host in hosts)
    fleet.apply_inventory()
    if "--kernel" not in sys.argv:
        sender.host.take_over()
        wait_for_fast_path(sender)
    sender.host.run_shell("tc qdisc add dev eth0 root tbf rate 200kbit burst 1700 limit 1m")
    for port in range(40000, 40000 + FLOW_COUNT):
        for number in range(SEGMENT_COUNT):
            segment = struct.pack("!HHIIBBHHH", port, 80, number, 1, 0x50, 0x18, 1000, 0, 0)
            frame = make_ip_frame(sender, receiver, socket.IPPROTO_TCP, segment + bytes(1000))
            os.write(sender.descriptor, add_ip_option(frame) if 4 <= number <= 6 else frame)
            time.sleep(0.01)
        time.sleep(0.5)
    time.sleep(1)
    numbers_by_port = collections.defaultdict(list)
    for frame in receiver.read_frames():
        if len(frame) > 1000:
            port, _, number = struct.unpack_from("!HHI", frame, len(frame) - 1020)
            numbers_by_port[port].append(number)
    if sum(map(len, numbers_by_port.values())) != FLOW_COUNT * SEGMENT_COUNT:
        raise SetupError(f"segments are missing: {dict(numbers_by_port)}")
    reordered = [numbers for numbers in numbers_by_port.values() if count_reordered(numbers)]
    return len(reordered), f"{len(reordered)} of {FLOW_COUNT} flows were reordered: {reordered[:2]}"


run_scenario_on_debian(check_order, ("bonding", "sch_tbf", "act_skbedit"))
