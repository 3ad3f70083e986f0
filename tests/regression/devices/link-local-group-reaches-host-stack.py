#!/usr/bin/env python3
"""IS4: a bridged guest's frames for a link-local group address must not reach the host's stack.

The guest has the documented bridge above its TAP port, and sends UDP for the host's underlay
address to 01:80:c2:00:00:0e. With --control, it sends to the bridge's address.
"""

import contextlib
import socket
import time

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated, run_shell

BRIDGE_MAC = "02:99:00:00:00:01"
DATAGRAM_COUNT = 10


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell("ip netns add vm1")
    run_shell(
        f"ip link add br0 address {BRIDGE_MAC} up type bridge; "
        "ip link set tap1 master br0; "
        "ip link add veth1 up master br0 type veth peer name eth0 netns vm1",
        "h1",
    )
    destination_mac = BRIDGE_MAC if is_control else "01:80:c2:00:00:0e"
    run_shell(
        "ip link set eth0 up; ip address add 10.0.0.1/24 dev eth0; "
        "ip route add 192.0.2.1 dev eth0; "
        f"ip neighbor add 192.0.2.1 lladdr {destination_mac} dev eth0",
        "vm1",
    )
    time.sleep(2)
    service = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    service.bind(("192.0.2.1", 9000))
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"guest", ("192.0.2.1", 9000))
    time.sleep(0.3)
    received_count = 0
    with contextlib.suppress(BlockingIOError):
        while service.recv(100, socket.MSG_DONTWAIT):
            received_count += 1
    print(f"{'BUG' if received_count else 'OK'}: the host's socket received {received_count} of "
          f"{DATAGRAM_COUNT} datagrams from the guest")
    return int(received_count != 0)


run_isolated(run_test)
