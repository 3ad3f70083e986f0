#!/usr/bin/env python3
"""A guest on a bridge above its TAP port must reach neither its host's stack nor another network.

vm1 (network a, no gateway) is on a bridge without addresses above its TAP device, as
docs/datapath.md advises. It sends datagrams to a service on h1's address, and VXLAN packets with
network b's VNI to h1's tunnel port. --control gives vm1 a macvlan device instead.
"""

import contextlib
import socket
import struct
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

DATAGRAM_COUNT = 10
ETHER_TYPE = 0x88B6


def attach_bridged_guest():
    run_shell("ip netns add vm1")
    run_shell(
        "ip link add bridge1 up type bridge; ip link set tap1 master bridge1; "
        "ip link add veth1 up master bridge1 type veth peer name eth0 netns vm1",
        "h1",
    )
    run_shell(
        f"ip link set eth0 address {format_mac(1)} up; " "ip address add 10.0.0.1/24 dev eth0",
        "vm1",
    )


def count_messages(receiver):
    message_count = 0
    with contextlib.suppress(BlockingIOError):
        while receiver.recv(2048, socket.MSG_DONTWAIT):
            message_count += 1
    return message_count


def run_test(is_control):
    fleet = DeviceFleet(
        2, [format_vm(1, 1, "a"), format_vm(2, 2, "a"), format_vm(3, 1, "b"), format_vm(4, 2, "b")]
    )
    fleet.start_hosts()
    if is_control:
        fleet.attach_guest(1, 1)
    else:
        attach_bridged_guest()
    for vm_number, host_number in ((2, 2), (3, 1), (4, 2)):
        fleet.attach_guest(vm_number, host_number)
    if count_ping_replies(1, 2) == 0 or count_ping_replies(4, 3) == 0:
        raise SetupError("a network does not carry pings")
    service = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    service.bind(("192.0.2.1", 9000))
    other_guest = open_socket("vm3", socket.AF_PACKET, socket.SOCK_RAW)
    other_guest.bind(("eth0", ETHER_TYPE))
    # The first address is only for ARP, because h1 answers no request from its peer's address.
    run_shell(
        "ip address add 192.0.2.99/24 dev eth0; ip address add 192.0.2.2/32 dev eth0; "
        "sysctl -qw net.ipv4.conf.eth0.arp_announce=2",
        "vm1",
    )
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind(("192.0.2.2", 0))
    macs = bytes.fromhex((format_mac(3) + format_mac(4)).replace(":", ""))
    packet = struct.pack("!II", 8 << 24, 200 << 8) + macs + struct.pack("!H", ETHER_TYPE)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"from vm1", ("192.0.2.1", 9000))
        sender.sendto(packet + b"from vm1".ljust(60), ("192.0.2.1", 4789))
        time.sleep(0.1)
    time.sleep(1.5)
    service_count, guest_count = count_messages(service), count_messages(other_guest)
    is_bug = service_count != 0 or guest_count != 0
    print(f"{'BUG' if is_bug else 'OK'}: of {DATAGRAM_COUNT} each, h1's service got "
          f"{service_count} datagrams, and vm3 on network b got {guest_count} frames")
    return int(is_bug)


run_isolated(run_test)
