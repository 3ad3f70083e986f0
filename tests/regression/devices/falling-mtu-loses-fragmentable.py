#!/usr/bin/env python3
"""SZ4: IPv4 without DF that meets a falling MTU must arrive in fragments.

The underlay's MTU toward h2 falls to 1,300 bytes without any signal. vm1 then sends one datagram of
1,400 bytes, and a small one that overtakes it.
--control lets the MTU fall before the hosts start.
"""

import select
import socket

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, open_socket, run_isolated, run_shell
from small_buffers import IP_MTU_DISCOVER, IP_PMTUDISC_DONT


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    # A bridge checks no size of a packet that is still to be segmented.
    run_shell("ethtool -K eth0 tx off", "h1")
    lower_mtu = "ip link set uplink2 mtu 1300"
    if is_control:
        run_shell(lower_mtu)
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    receiver = open_socket("vm2", socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("", 9000))
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)

    def is_delivered():
        sender.sendto(bytes(1400), ("10.0.0.2", 9000))
        sender.sendto(bytes(100), ("10.0.0.2", 9000))
        return all(select.select([receiver], [], [], 5)[0] and len(receiver.recv(2048)) == size
                   for size in (1400, 100))

    if not is_delivered():
        raise SetupError("vm1 does not reach vm2")
    run_shell(lower_mtu)
    is_bug = not is_delivered()
    print(f"{'BUG: the datagram was lost' if is_bug else 'OK: the datagram arrived'}; h1 has "
          f"{fleet.get_host(1).get_counters()}")
    return int(is_bug)


run_isolated(run_test)
