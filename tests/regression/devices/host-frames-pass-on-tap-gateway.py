#!/usr/bin/env python3
"""A frame that the host itself sends on a gateway's TAP device must not enter the tenant's network.

The packet socket bypasses the qdisc, and the device's address has changed since its creation. With
--control, the VM is no gateway.
"""

import socket

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, open_socket, run_isolated, run_shell

ETHER_TYPE = 0x88b6
SOL_PACKET, PACKET_QDISC_BYPASS = 263, 20


def run_test(is_control):
    fleet = DeviceFleet(
        2, [format_vm(1, 1, extra_lines="" if is_control else "is_gateway = true"), format_vm(2, 2)]
    )
    fleet.start_hosts()
    run_shell("ip link set tap1 address 06:00:00:00:00:09", "h1")
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    receiver = open_socket("vm2", socket.AF_PACKET, socket.SOCK_RAW)
    receiver.bind(("eth0", ETHER_TYPE))
    receiver.settimeout(1)
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW)
    sender.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, 1)
    sender.bind(("tap1", 0))
    sender.send(b"\xff" * 6 + sender.getsockname()[4] + ETHER_TYPE.to_bytes(2, "big") + bytes(50))
    try:
        receiver.recv(100)
    except TimeoutError:
        print("OK: vm2 got no frame of the host")
        return 0
    print("BUG: vm2 got the host's frame")
    return 1


run_isolated(run_test)
