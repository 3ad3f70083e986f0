#!/usr/bin/env python3
"""Guests that may talk must find each other by IPv6 if the rules deny them a guest's MLD queries.

All three guests are on one bridge with snooping, whose memberships expire after 2 s. With
--control, the rules allow the queries.
"""

import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest, format_network, format_vm
from harness import enter_namespace, run_scenario, wait_until

QUERY_COUNT = 8
# MLDv1, with a maximum response time of 200 ms.
GENERAL_QUERY = bytes.fromhex("8200000000c80000") + bytes(16)
ROUTER_ALERT = bytes.fromhex("0000050200000100")


def open_socket(guest, *arguments):
    with enter_namespace(guest.name):
        return socket.socket(socket.AF_INET6, *arguments)


def check_neighbor_discovery(fleet, is_control):
    host, = fleet.create_hosts(1)
    host.create_bridge(100, bridge_options="mcast_membership_interval 200")
    querier, client, server = (LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}",
                                          index) for index in (1, 2, 3))
    rules = "" if is_control else 'rules = [{ source_tag = 9, action = "deny" }]'
    fleet.apply_entries(
        format_network(100, rules), format_vm("querier", querier, "tags = [9]"),
        format_vm("client", client), format_vm("server", server),
    )
    fleet.adopt_hosts(host)
    wait_until(lambda: "fe80" in querier.run_shell("ip address show dev eth0 -tentative"),
               "the querier has a link-local address")
    query_socket = open_socket(querier, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    query_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_HOPOPTS, ROUTER_ALERT)
    for _ in range(QUERY_COUNT):
        query_socket.sendto(GENERAL_QUERY, ("ff02::1", 0))
        time.sleep(0.5)
    receiver = open_socket(server, socket.SOCK_DGRAM)
    receiver.bind((server.ipv6, 9999))
    receiver.settimeout(5)
    open_socket(client, socket.SOCK_DGRAM).sendto(b"test", (server.ipv6, 9999))
    try:
        receiver.recv(100)
    except TimeoutError:
        return True, f"the client's neighbors: {client.run_shell('ip -6 neighbor')!r}"
    return False, "the server got the client's first datagram"


run_scenario(check_neighbor_discovery, AdoptionFleet)
