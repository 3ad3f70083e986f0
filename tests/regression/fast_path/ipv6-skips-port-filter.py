#!/usr/bin/env python3
"""A guest port's tc egress filter for `protocol ipv6` must apply after the adoption.

The receiver's port drops all IPv6. The sender sends 200 IPv6 UDP datagrams on kernel VXLAN, and 200
more after the receiver's host is adopted. With --control, that host is not adopted.
"""

import time

from fast_path_setup import (add_neighbors, disable_uplink_offloads, open_udp_socket, read_numbers,
                             wait_for_fast_path)
from harness import Fleet, LinuxGuest, SetupError, run_scenario

DATAGRAM_COUNT = 200


def count_received(sender, receiver, attribute):
    server = open_udp_socket(receiver, getattr(receiver, attribute))
    client = open_udp_socket(sender, getattr(sender, attribute))
    for number in range(DATAGRAM_COUNT):
        client.sendto(number.to_bytes(4, "big") + bytes(100), server.getsockname())
        time.sleep(0.003)
    return len(read_numbers(server))


def check_filter(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender, receiver = (LinuxGuest(host) for host in hosts)
    disable_uplink_offloads(*hosts)
    add_neighbors(sender, receiver)
    fleet.apply_inventory()
    # The classic BPF program returns TC_ACT_SHOT, like `action drop`.
    receiver.host.run_shell(f"""tc qdisc add dev {receiver.port} clsact
        tc filter add dev {receiver.port} egress protocol ipv6 bpf da bytecode '1,6 0 0 2'""")
    if count_received(sender, receiver, "ipv6") != 0:
        raise SetupError("the filter passes IPv6 on kernel VXLAN")
    fleet.adopt_hosts(*([sender.host] if is_control else hosts))
    wait_for_fast_path(*([sender] if is_control else [sender, receiver]))
    if count_received(sender, receiver, "ipv4") != DATAGRAM_COUNT:
        raise SetupError("IPv4 datagrams are lost")
    passed_count = count_received(sender, receiver, "ipv6")

    receiver.host.run_shell(f"""tc filter delete dev {receiver.port} egress protocol ipv6 pref 49152
        tc filter add dev {receiver.port} egress protocol ip bpf da bytecode '1,6 0 0 2'""")
    time.sleep(0.5)
    lost_count = DATAGRAM_COUNT - count_received(sender, receiver, "ipv6")
    return passed_count or lost_count, (
        f"of {DATAGRAM_COUNT} IPv6 datagrams, {passed_count} passed a port filter that drops "
        f"`protocol ipv6`, and {lost_count} were dropped by one that drops only `protocol ip`")


run_scenario(check_filter, Fleet, timeout_s=110)
