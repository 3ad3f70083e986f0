#!/usr/bin/env python3
"""Multicast that the tag rules allow must reach a member whose IGMP reports they deny.

The rules let the sender on h1 send to the member on h2, and deny everything else. Both bridges have
their default settings. The sender's guest is also the IGMP querier, as a multicast router is.
With --control, the rules also allow the member's frames.
"""

import contextlib
import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest, format_network, format_vm
from harness import SetupError, enter_namespace, run_scenario

GROUP = ("239.5.5.5", 9999)
DATAGRAM_COUNT = 20
# IGMPv2, with a maximum response time of 1 s.
GENERAL_QUERY = bytes.fromhex("110aeef500000000")
ROUTER_ALERT = bytes.fromhex("94040000")


def open_socket(guest, socket_type=socket.SOCK_DGRAM, protocol=0):
    with enter_namespace(guest.name):
        result = socket.socket(socket.AF_INET, socket_type, protocol)
    result.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(guest.ipv4))
    return result


def count_datagrams(source, member):
    for _ in range(DATAGRAM_COUNT):
        source.sendto(b"test", GROUP)
    count = 0
    with contextlib.suppress(TimeoutError):
        while member.recv(100):
            count += 1
    return count


def check_multicast(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    rules = ('default = "allow"' if is_control else 'default = "deny"\n'
             'rules = [{ source_tag = 1, destination_tag = 2, action = "allow" }]')
    fleet.apply_entries(
        format_network(100, rules), format_vm("sender", guests[0], "tags = [1]"),
        format_vm("member", guests[1], "tags = [2]"),
    )
    fleet.adopt_hosts(*fleet.hosts)
    source, member = map(open_socket, guests)
    member.bind(GROUP)
    member.settimeout(0.5)
    member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                      socket.inet_aton(GROUP[0]) + socket.inet_aton(guests[1].ipv4))
    time.sleep(1)
    if (count := count_datagrams(source, member)) != DATAGRAM_COUNT:
        raise SetupError(f"{count} of {DATAGRAM_COUNT} datagrams arrived without a querier")
    querier = open_socket(guests[0], socket.SOCK_RAW, socket.IPPROTO_IGMP)
    querier.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, ROUTER_ALERT)
    for _ in range(3):
        querier.sendto(GENERAL_QUERY, ("224.0.0.1", 0))
        time.sleep(1.5)
    count = count_datagrams(source, member)
    return count != DATAGRAM_COUNT, (
        f"after 3 queries, the member got {count} of {DATAGRAM_COUNT} datagrams; "
        f"h1's error: {fleet.hosts[0].get_status().get('error')!r}")


run_scenario(check_multicast, AdoptionFleet)
