#!/usr/bin/env python3
"""Keeping the bridges' fragments apart must not change how the operator's firewall tracks them.

The firewall sets its own conntrack zone, and passes only the first guest's flows and their replies.
One UDP flow in each IP version begins under the kernel. Its fragmented replies must still arrive
after the take-over and after the hand-back. With --control, the replies need no fragments.
"""

import os
import socket

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import SetupError, enter_namespace, run_scenario

FIREWALL = """table inet firewall {
  chain raw { type filter hook prerouting priority raw; iifname "br100" ct zone set 4097; }
  chain forward {
    type filter hook forward priority 0; policy drop;
    meta l4proto icmpv6 accept
    ct zone 4097 ct state established accept
    ct zone 4097 udp dport 9000 accept
  }
}
"""


def open_flow(client, server, family, address):
    sockets = []
    for guest in (client, server):
        with enter_namespace(guest.name):
            sockets.append(socket.socket(family, socket.SOCK_DGRAM))
        sockets[-1].settimeout(5)
    sockets[1].bind((address, 9000))
    sockets[0].sendto(b"request", (address, 9000))
    sockets[1].connect(sockets[1].recvfrom(100)[1])
    return sockets


def is_reply_delivered(flow, size):
    payload = os.urandom(size)
    flow[1].send(payload)
    try:
        return flow[0].recv(65536) == payload
    except TimeoutError:
        return False


def check_tracking(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        host.create_bridge(100)
    client, server = (LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index)
                      for index, host in enumerate(hosts, 1))
    fleet.apply_guests(client, server)
    host = client.host
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1 "
                   "net.bridge.bridge-nf-call-ip6tables=1 "
                   "net.netfilter.nf_conntrack_udp_timeout=120")
    host.run_command("nft", "-f", "-", input_text=FIREWALL)
    flows = {"IPv4": open_flow(client, server, socket.AF_INET, server.ipv4),
             "IPv6": open_flow(client, server, socket.AF_INET6, server.ipv6)}

    def list_failed_flows():
        return [name for name, flow in flows.items()
                if not is_reply_delivered(flow, 100 if is_control else 5000)]

    if list_failed_flows():
        raise SetupError("the kernel delivers no reply")
    fleet.adopt_hosts(host)
    failures = {"take-over": list_failed_flows()}
    host.run_adopt("hand-back")
    failures["hand-back"] = list_failed_flows()
    return any(failures.values()), f"flows that lost their reply after each command: {failures}"


run_scenario(check_tracking, AdoptionFleet)
