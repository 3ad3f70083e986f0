#!/usr/bin/env python3
"""A frame for an unmanaged host must arrive or get a signal if its route has an MTU.

Both hosts have uplinks of 1,600 bytes on one Ethernet segment, but a switch port between them
carries only 1,500 bytes. Their routes therefore have `mtu 1500`, which kernel VXLAN follows. With
--control, the sender's host is not adopted.
"""

import errno
import socket
import time

from fast_path_setup import (add_neighbors, disable_uplink_offloads, open_udp_socket, read_numbers,
                             wait_for_fast_path)
from harness import Fleet, LinuxGuest, SetupError, SwitchedUnderlay, run_scenario

DATAGRAM_COUNT = 100
IP_MTU_DISCOVER, IP_PMTUDISC_WANT, IP_MTU = 10, 1, 14


def send_datagrams(sender, receiver):
    """Returns the count of delivered datagrams of 1,500 bytes, and the guest's path MTU."""
    sender.run_shell("ip route flush cache")
    server, client = (open_udp_socket(guest, guest.ipv4) for guest in (receiver, sender))
    client.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT)
    client.connect(server.getsockname())
    for number in range(DATAGRAM_COUNT):
        try:
            client.send(number.to_bytes(4, "big").ljust(1472, b"\0"))
        except OSError as error:
            if error.errno != errno.EMSGSIZE:
                raise
        time.sleep(0.04)
    return len(read_numbers(server)), client.getsockopt(socket.IPPROTO_IP, IP_MTU)


def check_signal(fleet, is_control):
    hosts = fleet.create_hosts(2, underlay=SwitchedUnderlay)
    sender, receiver = (LinuxGuest(host) for host in hosts)
    disable_uplink_offloads(*hosts)
    add_neighbors(sender, receiver)
    # With br_netfilter, the underlay's bridge would fragment packets, which a switch does not.
    fleet.underlay.run_shell("""ip link set h2-eth0 mtu 1500
        sysctl -eqw net.bridge.bridge-nf-call-iptables=0""")
    for host, peer in (hosts, hosts[::-1]):
        host.run_shell(f"ip route add {peer.address} dev eth0 mtu 1500")
    fleet.import_inventory()
    kernel_count, kernel_mtu = send_datagrams(sender, receiver)
    if kernel_count < DATAGRAM_COUNT - 5:
        raise SetupError(f"kernel VXLAN delivered only {kernel_count} datagrams")
    if not is_control:
        result = sender.host.take_over(check=False)
        if result.returncode != 0 and "mtu" in result.output.lower():
            return False, f"take-over refused the host: {result.output}"
        if result.returncode != 0:
            raise SetupError(result.output)
        wait_for_fast_path(sender)
    count, mtu = send_datagrams(sender, receiver)
    counters = {} if is_control else sender.host.get_counters()
    return count < DATAGRAM_COUNT - 5 and mtu == 1500, (
        f"{count} of {DATAGRAM_COUNT} datagrams arrived, and the guest's path MTU is {mtu} "
        f"(before: {kernel_count} and {kernel_mtu}); counters: {counters}")


run_scenario(check_signal, Fleet, timeout_s=110)
