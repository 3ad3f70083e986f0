#!/usr/bin/env python3
"""The fast path must take the route that a routing rule selects for the devices' `tos`.

The VXLAN devices have `tos 0x10`, and a rule routes that value through eth0. The main table's
default route leads to a management network on eth1, which carries no tunnel packets. With
--control, the host has `fast_path = false`.
"""

import time

from fast_path_setup import add_neighbors, open_udp_socket, read_numbers
from harness import CONTROLLER_ADDRESS, Fleet, Layout, LinuxGuest, SetupError, run_scenario

DATAGRAM_COUNT = 100


def count_received(sender, receiver):
    server, client = (open_udp_socket(guest, guest.ipv4) for guest in (receiver, sender))
    for number in range(DATAGRAM_COUNT):
        client.sendto(number.to_bytes(4, "big"), server.getsockname())
        time.sleep(0.05)
    return len(read_numbers(server, 3))


def check_delivery(fleet, is_control):
    hosts = fleet.create_hosts(2, Layout(vxlan_options=Layout.vxlan_options + " tos 0x10"))
    sender, receiver = (LinuxGuest(host) for host in hosts)
    add_neighbors(sender, receiver)
    link = fleet.underlay.create_link(sender.host, "eth1")
    fleet.underlay.run_shell(f"ip address add 172.16.0.1/24 dev {link}")
    fleet.underlay.add_fault(f"iifname {link} ip protocol udp")
    sender.host.run_shell(f"""ip address add 172.16.0.2/24 dev eth1
        ip route replace default via 172.16.0.1 dev eth1
        ip route add default via {CONTROLLER_ADDRESS} dev eth0 onlink table 100
        ip rule add tos 0x10 table 100""")
    if is_control:
        sender.host.write_config("fast_path = false")
    fleet.apply_inventory()
    if count_received(sender, receiver) != DATAGRAM_COUNT:
        raise SetupError("kernel VXLAN loses datagrams")
    result = sender.host.take_over(check=False)
    if result.returncode != 0 and "rule" not in result.output:
        raise SetupError(result.output)
    count = count_received(sender, receiver)
    return count < DATAGRAM_COUNT, (
        f"after take-over exited {result.returncode}, {count} of {DATAGRAM_COUNT} datagrams "
        f"arrived in 8 s; drop counters: {sender.host.get_drops()}")


run_scenario(check_delivery, Fleet, timeout_s=110)
