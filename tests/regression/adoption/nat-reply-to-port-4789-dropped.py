#!/usr/bin/env python3
"""A masqueraded flow with source port 4789 must get its replies unchanged on an adopted host.

A container behind h1 sends to a server outside the fleet, which echoes each datagram. One payload
looks like a VXLAN packet. With --control, the flow has source port 4790.
"""

import contextlib
import socket

from adoption_setup import AdoptionFleet
from harness import (Namespace, SetupError, count_delivered, enter_namespace, run_scenario,
                     wait_for_delivery)

SERVER = ("192.0.2.250", 5300)
PAYLOADS = [b"", b"short", b"longer than the tunnel header", bytes([8, 0, 0, 0, 0, 0, 100, 0] * 9)]
RULESET = """table ip translation {
  chain postrouting {
    type nat hook postrouting priority srcnat
    ip saddr 172.17.0.2 masquerade
  }
}"""


def count_replies(client, server):
    reply_count = 0
    for payload in PAYLOADS * 2:
        client.sendto(payload, SERVER)
        data, source = server.recvfrom(2048)
        if source[1] != client.getsockname()[1]:
            raise SetupError(f"the translation changed the source port to {source[1]}")
        server.sendto(data, source)
        with contextlib.suppress(TimeoutError):
            reply_count += client.recv(2048) == payload
    return reply_count


def check_replies(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    fleet.apply_guests(local, remote)
    host, container = local.host, Namespace(fleet, "container")
    host.run_shell("ip link add nat0 up type veth peer eth0 netns container; "
                   "ip address add 172.17.0.1/24 dev nat0; sysctl -qw net.ipv4.ip_forward=1")
    container.run_shell("ip address add 172.17.0.2/24 dev eth0; ip link set eth0 up; "
                        "ip route add default via 172.17.0.1")
    host.run_command("nft", "-f", "-", input_text=RULESET)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(SERVER)
    server.settimeout(10)
    with enter_namespace(container.name):
        client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    client.bind(("", 4790 if is_control else 4789))
    client.settimeout(1)
    expected_count = 2 * len(PAYLOADS)
    if (kernel_count := count_replies(client, server)) != expected_count:
        raise SetupError(f"{kernel_count} of {expected_count} replies arrived before take-over")
    fleet.adopt_hosts(host)
    wait_for_delivery(remote, local)
    reply_count, frame_count = count_replies(client, server), count_delivered(remote, local, 20)
    return (reply_count, frame_count) != (expected_count, 20), (
        f"{reply_count} of {expected_count} replies arrived unchanged, and {frame_count} of 20 "
        "tenant frames")


run_scenario(check_replies, AdoptionFleet)
