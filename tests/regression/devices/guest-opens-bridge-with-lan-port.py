#!/usr/bin/env python3
"""IS4: a guest's router advertisement must not open a bridge that also has a LAN port.

The host has no address on br0. The guest starts while overlayd is down, and advertises a prefix.
The script counts its datagrams after overlayd has restarted. With --control, it advertises none.
"""

import contextlib
import signal
import socket
import time

from devices_setup import DeviceFleet, format_vm, send_router_advertisement
from harness import open_socket, run_isolated, run_shell

BRIDGE_MAC = "02:99:00:00:00:01"
DATAGRAM_COUNT = 10


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell("ip netns add lan; ip netns add vm1")
    run_shell(
        f"ip link add br0 address {BRIDGE_MAC} up type bridge mcast_snooping 0; "
        "ip link add wire0 up type veth peer name eth0 netns lan; "
        "ip link add link wire0 name lan0 up master br0 type macvlan mode passthru; "
        "ip link set tap1 master br0",
        "h1",
    )
    run_shell("ip link set eth0 up", "lan")
    time.sleep(1.5)
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    run_shell("ip link add veth1 up master br0 type veth peer name eth0 netns vm1", "h1")
    run_shell(
        "ip link set eth0 up; ip address add fe80::1/64 dev eth0 nodad; "
        "ip address add 10.0.0.1/24 dev eth0; ip route add 192.0.2.1 dev eth0; "
        f"ip neighbor add 192.0.2.1 lladdr {BRIDGE_MAC} dev eth0",
        "vm1",
    )
    time.sleep(2)
    if not is_control:
        send_router_advertisement("vm1", "fd66::")
    fleet.get_host(1).start_daemon()
    time.sleep(3)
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
    print(f"{'BUG' if received_count else 'OK'}: with overlayd running, the host's socket received "
          f"{received_count} of {DATAGRAM_COUNT} datagrams from the guest")
    return int(received_count != 0)


run_isolated(run_test)
