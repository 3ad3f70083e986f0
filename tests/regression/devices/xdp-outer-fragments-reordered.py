#!/usr/bin/env python3
"""B3: an AF_XDP host must keep the order of a flow in which only some packets are fragmented.

vm2 is behind kernel VXLAN, and a router with an MTU of 1,500 fragments its full-size packets. It
sends bursts of full-size and small datagrams on one socket. --control uses the UDP uplink on h1.
"""

import os
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

DATAGRAM_COUNT = 400


def create_unmanaged_host(fleet):
    run_shell("ip netns add h9; ip netns add h254; ip netns add vm2")
    fleet.underlay.create_uplink(254)
    run_shell(
        "ip link add eth1 up mtu 1600 type veth peer name eth0 mtu 1600 netns h9; "
        "ip link set eth0 mtu 1500; ip address add 198.51.100.254/24 dev eth1; "
        "sysctl -qw net.ipv4.ip_forward=1",
        "h254",
    )
    run_shell(
        "ip link set eth0 up; ip address add 198.51.100.9/24 dev eth0; "
        "ip route add default via 198.51.100.254; ip link add vxlan0 mtu 1500 type vxlan "
        "id 100 local 198.51.100.9 remote 192.0.2.1 dstport 4789; "
        "ethtool -K vxlan0 tx off; ip link set vxlan0 netns vm2",
        "h9",
    )
    run_shell(
        f"ip link set vxlan0 address {format_mac(2)} up; " "ip address add 10.0.0.2/24 dev vxlan0",
        "vm2",
    )


def run_test(is_control):
    fleet = DeviceFleet(
        1,
        [
            format_vm(1, 1), format_vm(2, 9),
            '[[host]]\nname = "h9"\naddress = "198.51.100.9"\nmanaged = false\n',
        ],
    )
    run_shell("ip route add 198.51.100.0/24 via 192.0.2.254", "h1")
    if not is_control:
        fleet.get_host(1).configure_uplink(
            "af-xdp", uplink_lines='prefix_length = 24\ngateway = "192.0.2.254"'
        )
    fleet.start_hosts()
    create_unmanaged_host(fleet)
    fleet.attach_guest(1, 1)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1")
    receiver = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("", 9000))
    receiver.settimeout(1)
    sender = open_socket("vm2", socket.AF_INET, socket.SOCK_DGRAM)
    # One CPU keeps the veth devices of the underlay FIFO.
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    for number in range(DATAGRAM_COUNT):
        size = 100 if number % 3 == 2 else 1472
        sender.sendto(number.to_bytes(4, "big").ljust(size, b"\0"), ("10.0.0.1", 9000))
        if number % 20 == 19:
            time.sleep(0.005)
    numbers = []
    try:
        while True:
            numbers.append(int.from_bytes(receiver.recv(2048)[:4], "big"))
    except TimeoutError:
        pass
    if len(numbers) != DATAGRAM_COUNT:
        raise SetupError(f"{len(numbers)} of {DATAGRAM_COUNT} datagrams arrived")
    reordered_count = sum(second < first for first, second in zip(numbers, numbers[1:]))
    print(f"{'BUG' if reordered_count else 'OK'}: {reordered_count} of {DATAGRAM_COUNT} datagrams "
          "arrived after a later one")
    return int(reordered_count != 0)


run_isolated(run_test)
