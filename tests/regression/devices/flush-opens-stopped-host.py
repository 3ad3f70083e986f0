#!/usr/bin/env python3
"""`nft flush ruleset` while overlayd is down must not open a guest's bridge to the host's stack.

vm1 is on a bridge without addresses above its TAP device. It sends datagrams to a service on h1's
address while overlayd is stopped and the ruleset is flushed. An address on the bridge must then
still open it, and the device keeper must end with the last bridge. --control omits the flush.
"""

import signal
import socket
import time

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated, run_shell, wait_until


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell("ip netns add vm1")
    run_shell(
        "ip link add bridge1 address 02:99:00:00:00:01 up type bridge; "
        "ip link add veth1 up master bridge1 type veth peer name eth0 netns vm1; "
        "ip link set tap1 master bridge1",
        "h1",
    )
    run_shell(
        "ip link set eth0 up; ip address add 192.0.2.99/24 dev eth0; "
        "ip neighbor add 192.0.2.1 lladdr 02:99:00:00:00:01 dev eth0",
        "vm1",
    )
    wait_until(lambda: "arp overlayd-guests\n" in run_shell("nft list tables", "h1")
               and run_shell("bridge link", "h1").count("forwarding") == 2, "bridge1 is closed")
    time.sleep(1.5)
    service = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    service.bind(("192.0.2.1", 9000))
    service.settimeout(0.05)
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)

    def is_host_reachable():
        sender.sendto(b"from vm1", ("192.0.2.1", 9000))
        try:
            return bool(service.recv(2048))
        except TimeoutError:
            return False

    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    for _ in range(30):
        if not is_control:
            run_shell("nft flush ruleset", "h1")
        if is_host_reachable():
            print("BUG: h1's service got a datagram from vm1")
            return 1
    run_shell("ip address add 198.51.100.1/24 dev bridge1", "h1")
    wait_until(is_host_reachable, "an address opens bridge1")
    wait_until(lambda: "overlayd-guests-" not in run_shell("nft list tables", "h1"),
               "the device keeper has ended")
    print("OK: bridge1 was closed until it got an address")
    return 0


run_isolated(run_test)
