#!/usr/bin/env python3
"""Hosts whose bridges have `mcast_querier 1` are adopted, and the snooping state then expires.

The bridges' timers are shortened from about 260 s to 5 s. With --control, no host is adopted.
"""

import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest, format_network, format_vm
from harness import SetupError, enter_namespace, run_scenario

GROUP = ("239.5.5.5", 9999)
BRIDGE_OPTIONS = ("mcast_querier 1 mcast_query_interval 200 mcast_startup_query_interval 100 "
                  "mcast_query_response_interval 50 mcast_querier_interval 450 "
                  "mcast_membership_interval 500")
EXPIRY_S = 15


def count_datagrams(sender, receiver):
    """Sends 20 datagrams to GROUP, and returns how many `receiver` gets as a member."""
    with enter_namespace(receiver.name):
        member = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with enter_namespace(sender.name):
        source = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with member, source:
        member.bind(GROUP)
        member.settimeout(0.5)
        member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                          socket.inet_aton(GROUP[0]) + socket.inet_aton(receiver.ipv4))
        source.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(sender.ipv4))
        time.sleep(3)
        for _ in range(20):
            source.sendto(b"test", GROUP)
        datagram_count = 0
        try:
            while member.recv(100):
                datagram_count += 1
        except TimeoutError:
            return datagram_count


def measure_delivery(first, second):
    for guest in (first, second):
        guest.run_shell("ip neighbour flush dev eth0")
    has_ipv6 = first.run_command("ping", "-c1", "-W3", second.ipv6, check=False).returncode == 0
    return count_datagrams(first, second) + count_datagrams(second, first), has_ipv6


def check_multicast(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100, bridge_options=BRIDGE_OPTIONS)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    fleet.apply_entries(format_network(100), *(format_vm(guest.port, guest) for guest in guests))
    time.sleep(EXPIRY_S)
    if (result := measure_delivery(*guests)) != (40, True):
        raise SetupError(f"kernel VXLAN gave {result}, expected (40, True)")
    for host in () if is_control else fleet.hosts:
        host.start_daemon()
        take_over = host.run_adopt("take-over", check=False)
        if take_over.returncode == 3:
            return False, f"take-over refused: {' '.join(take_over.stderr.split())}"
        take_over.check_returncode()
    time.sleep(EXPIRY_S)
    datagram_count, has_ipv6 = measure_delivery(*guests)
    return (datagram_count, has_ipv6) != (40, True), (
        f"{datagram_count} of 40 multicast datagrams crossed hosts, and IPv6 neighbor discovery "
        f"{'works' if has_ipv6 else 'fails'}")


run_scenario(check_multicast, AdoptionFleet)
