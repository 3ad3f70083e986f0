#!/usr/bin/env python3
"""The frames of a macvlan device that is added above an adopted bridge must not bypass the rules.

The network denies everything. With --control, the sender is a port of the bridge.
"""

import socket

from adoption_setup import ETHER_TYPE, AdoptionFleet, format_network, format_vm
from harness import SetupError, enter_namespace, parse_mac, poll_until, run_scenario

SENDER_MAC = "52:54:00:00:00:07"


def check_rules(fleet, is_control):
    receiver, = fleet.create_guests(1)
    host = receiver.host
    fleet.apply_entries(format_network(100, 'default = "deny"'), format_vm("receiver", receiver))
    fleet.adopt_hosts(host)
    host.run_shell(
        "ip link add port7 master br100 up type veth peer name guest7; ip link set guest7 up"
        if is_control else f"ip link add guest7 link br100 address {SENDER_MAC} up type macvlan")
    if not poll_until(lambda: "7 " in host.get_status()["error"], 10):
        raise SetupError("the host's error does not name the new device")
    with enter_namespace(host.name):
        sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        sender.bind(("guest7", 0))
    sender.send(parse_mac(receiver.mac) + parse_mac(SENDER_MAC) + ETHER_TYPE + bytes(50))
    has_arrived = poll_until(receiver.read_sequence_numbers, 1)
    return has_arrived, f"the denied frame {'arrived' if has_arrived else 'was dropped'}"


run_scenario(check_rules, AdoptionFleet)
