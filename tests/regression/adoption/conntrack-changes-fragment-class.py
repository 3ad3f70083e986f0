#!/usr/bin/env python3
"""Keeping the bridges' fragments apart must not change the traffic class that the firewall sets.

A bridge prerouting chain sets `meta priority`, and a postrouting chain passes only
that class. With --control, the datagrams need no fragments.
"""

import os
import socket

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import SetupError, enter_namespace, run_scenario

CLASSES = ("1:10", "8:1", "10:1", "20:1", "30:1", "99:1", "100:1", "180:1", "1000:1", "8001:1")
FIREWALL = """add table bridge shaper
delete table bridge shaper
table bridge shaper {{
  chain classify {{ type filter hook prerouting priority filter; meta priority set "{0}"; }}
  chain verify {{ type filter hook postrouting priority filter; meta priority != "{0}" drop; }}
}}
"""
TRACKING = """table inet firewall {
  chain forward { type filter hook forward priority 0; ct state established accept; }
}
"""


def is_delivered(sender, receiver, family, address, size):
    with enter_namespace(sender.name):
        client = socket.socket(family, socket.SOCK_DGRAM)
    with enter_namespace(receiver.name):
        server = socket.socket(family, socket.SOCK_DGRAM)
    with client, server:
        server.settimeout(3)
        server.bind((address, 9000))
        payload = os.urandom(size)
        client.sendto(payload, (address, 9000))
        try:
            return server.recv(65536) == payload
        except TimeoutError:
            return False


def check_classes(fleet, is_control):
    [host] = fleet.create_hosts(1)
    host.create_bridge(100)
    sender, receiver = (LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index)
                        for index in (1, 2))
    fleet.apply_guests(sender, receiver)
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1 "
                   "net.bridge.bridge-nf-call-ip6tables=1")
    host.run_command("nft", "-f", "-", input_text=TRACKING)
    addresses = {socket.AF_INET: receiver.ipv4, socket.AF_INET6: receiver.ipv6}

    def list_failed_classes():
        failed_classes = []
        for traffic_class in CLASSES:
            host.run_command("nft", "-f", "-", input_text=FIREWALL.format(traffic_class))
            if not all(is_delivered(sender, receiver, *entry, 100 if is_control else 5000)
                       for entry in addresses.items()):
                failed_classes.append(traffic_class)
        return failed_classes

    if failed_classes := list_failed_classes():
        raise SetupError(f"the kernel changes the classes {failed_classes}")
    fleet.adopt_hosts(host)
    failed_classes = list_failed_classes()
    return bool(failed_classes), f"classes that changed on the adopted host: {failed_classes}"


run_scenario(check_classes, AdoptionFleet)
