#!/usr/bin/env python3
"""MV1: arming a move back to a veth port must not cut off a guest that still runs elsewhere.

The guest sends a frame on h1 before its VM exists and another just after its cold move to h2, where
it then starts. Its port on h1 keeps its carrier. --first-frame omits the second frame, and
--control omits both.
"""

import socket
import sys
import time

from adoption_setup import ETHER_TYPE, AdoptionFleet, TapGuest
from harness import (BROADCAST_MAC, count_delivered, enter_namespace, parse_mac, run_scenario,
                     wait_for_delivery)

MOVER_MAC = "52:54:00:00:00:07"


def check_armed_move(fleet, is_control):
    _, _, client = guests = fleet.create_guests(1, 2, 3)
    first_host, second_host, _ = fleet.hosts
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    first_host.run_shell(
        f"ip link add vnet7 address fe{MOVER_MAC[2:]} master br100 up type veth peer name guest7; "
        "sysctl -qw net.ipv6.conf.guest7.disable_ipv6=1; ip link set guest7 up")
    with enter_namespace(first_host.name):
        sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        sender.bind(("guest7", 0))
    frame = parse_mac(BROADCAST_MAC) + parse_mac(MOVER_MAC) + ETHER_TYPE + bytes(50)
    time.sleep(1)
    if not is_control:
        sender.send(frame)
    fleet.run_overlayctl("vm", "add", "mover", "--network", "vni-100", "--host", "h1", "--mac",
                         MOVER_MAC, "--port", "adopted")
    time.sleep(1)
    sender.send(frame)

    fleet.run_overlayctl("vm", "move", "mover", "h2", "--cold", "--wait")
    if not is_control and "--first-frame" not in sys.argv:
        sender.send(frame)
    moved = TapGuest(second_host, 100, MOVER_MAC, "vnet7")
    wait_for_delivery(client, moved)
    time.sleep(2)

    fleet.run_overlayctl("vm", "move", "mover", "h1", "--wait")
    time.sleep(6)
    counts = count_delivered(client, moved), count_delivered(moved, client)
    return counts != (20, 20), (
        f"6 s after `vm move`, {counts[0]} of 20 frames reached the guest on h2 and {counts[1]} "
        "of 20 left it")


run_scenario(check_armed_move, AdoptionFleet)
