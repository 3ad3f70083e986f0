#!/usr/bin/env python3
"""A lost outer fragment must not put one tenant's bytes into another tenant's frame.

An adopted host sends to an unmanaged one through a router whose MTU of 1,500 fragments full-size
packets. Tenants 100 and 200 each have one UDP flow. Their small datagrams advance the outer IP
identifications of the two flows until the next ones are equal, which flows with different rates do
once in 65,536 packets. Each tenant then sends one full-size datagram, and the router drops the
last fragment of the first. With --control, the sender's host is not adopted.
"""

import contextlib
import os
import socket
import struct
import time

from fast_path_setup import disable_uplink_offloads, make_ip_frame, wait_for_fast_path
from harness import Fleet, SetupError, TapGuest, open_socket, run_scenario

ETH_P_IP = 0x0800
MAX_ATTEMPT_COUNT = 3


class Tenant:
    def __init__(self, hosts, vni, marker, capture):
        self.sender, self.receiver = (TapGuest(host, vni) for host in hosts)
        self.marker, self.capture, self.port = marker, capture, 40000

    def make_frame(self, size):
        datagram = struct.pack("!HHHH", self.port, 2000, 8 + size, 0) + (self.marker * 200)[:size]
        return make_ip_frame(self.sender, self.receiver, socket.IPPROTO_UDP, datagram, is_ipv6=True)

    def send_datagrams(self, count, size=16):
        frame = self.make_frame(size)
        for index in range(count):
            os.write(self.sender.descriptor, frame)
            if index % 100 == 99:
                time.sleep(0.002)

    def read_identification(self):
        """Sends two datagrams, and returns the outer identification of the second."""
        for _ in range(2):
            time.sleep(0.02)
            self.send_datagrams(1)
        time.sleep(0.02)
        packets = []
        with contextlib.suppress(BlockingIOError):
            while True:
                packets.append(self.capture.recv(2000, socket.MSG_DONTWAIT))
        return next(int.from_bytes(packet[4:6], "big") for packet in reversed(packets)
                    if self.marker in packet)


def check_isolation(fleet, is_control):
    hosts = fleet.create_hosts(2)
    disable_uplink_offloads(*hosts)
    capture = open_socket("underlay", socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    capture.bind(("h1-eth0", ETH_P_IP))
    first = Tenant(hosts, 100, b"tenant-100", capture)
    second = Tenant(hosts, 200, b"SECRET-200", capture)
    underlay = fleet.underlay
    underlay.run_shell(f"ip route replace {hosts[1].address} dev h2-eth0 mtu lock 1500")
    fleet.apply_inventory()
    if not is_control:
        hosts[0].take_over()
        wait_for_fast_path(first.sender, second.sender)
    for tenant in (first, second):
        tenant.send_datagrams(1, 1452)
        time.sleep(0.2)
        if tenant.make_frame(1452) not in tenant.receiver.read_frames():
            raise SetupError(f"a full-size frame of {tenant.marker} is lost without a fault")

    # The filter drops every fragment but the first, while the first tenant sends.
    underlay.run_command("nft", """add table netdev loss
        add chain netdev loss out { type filter hook egress device h2-eth0 priority 0; }
        add set netdev loss enabled { type inet_proto; }
        add rule netdev loss out ip protocol @enabled ip frag-off & 0x1fff != 0 drop""")
    for _ in range(MAX_ATTEMPT_COUNT):
        # Two flows that share one counter differ by the 2 datagrams of read_identification().
        for second.port in range(second.port + 1, second.port + 9):
            distance = -(first.read_identification() - second.read_identification()) % 65536
            if distance != 2:
                break
        if distance != 2:
            lagging, count = (first, distance) if distance < 32768 else (second, 65536 - distance)
            lagging.send_datagrams(count)
        identifications = [tenant.read_identification() for tenant in (first, second)]
        for tenant in (first, second):
            tenant.receiver.read_frames()
        underlay.run_command("nft", "add element netdev loss enabled { udp }")
        first.send_datagrams(1, 1452)
        time.sleep(0.05)
        underlay.run_command("nft", "flush set netdev loss enabled")
        second.send_datagrams(1, 1452)
        time.sleep(0.3)
        for frame in first.receiver.read_frames():
            if second.marker in frame:
                return True, (f"the VM of network 100 received a frame that ends with "
                              f"{frame[-40:]}; outer identifications: {identifications}")
    return False, f"no VM received another tenant's bytes; outer identifications: {identifications}"


run_scenario(check_isolation, Fleet, timeout_s=110)
