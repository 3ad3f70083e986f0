#!/usr/bin/env python3
"""A guest on a bridge above its TAP port must not reach its host's stack while overlayd is down.

vm1 is on a bridge without addresses above its TAP device, as docs/datapath.md advises. It sends
datagrams to a service on h1's address after overlayd has stopped. --control leaves it running.
"""

import contextlib
import signal
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

DATAGRAM_COUNT = 10


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.start_hosts()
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
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    time.sleep(1.5)
    service = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    service.bind(("192.0.2.1", 9000))
    if not is_control:
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
    run_shell("ip address add 192.0.2.99/24 dev eth0", "vm1")
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"from vm1", ("192.0.2.1", 9000))
        time.sleep(0.1)
    time.sleep(1.5)
    received_count = 0
    with contextlib.suppress(BlockingIOError):
        while service.recv(2048, socket.MSG_DONTWAIT):
            received_count += 1
    print(f"{'BUG' if received_count else 'OK'}: h1's service got {received_count} of "
          f"{DATAGRAM_COUNT} datagrams")
    return int(received_count != 0)


run_isolated(run_test)
