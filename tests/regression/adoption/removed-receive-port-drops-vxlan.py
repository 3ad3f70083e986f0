#!/usr/bin/env python3
"""B1: a host that was never taken over must receive VXLAN after vxlan_receive_port is removed.

h1 has only a `tap` VM. It first runs with a vxlan_receive_port, and restarts without it.
With --control, it never has the setting.
"""

import contextlib
import socket
import time

from adoption_setup import ETHER_TYPE, AdoptionFleet
from harness import enter_namespace, parse_mac, run_scenario

MACS = {"h1": "52:54:00:00:00:01", "h2": "52:54:00:00:00:02"}


def remove_receive_port(host):
    text = host.config_path.read_text()
    host.config_path.write_text(text.replace("vxlan_receive_port = 14789\n", ""))


def open_socket(host):
    with enter_namespace(host.name):
        guest_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        guest_socket.bind(("tap0", int.from_bytes(ETHER_TYPE, "big")))
    guest_socket.settimeout(3)
    return guest_socket


def check_delivery(fleet, is_control):
    host, peer = fleet.create_hosts(2)
    for member in fleet.hosts if is_control else [peer]:
        remove_receive_port(member)
    fleet.run_overlayctl("network", "add", "tenant", "--vni", 200)
    for member in fleet.hosts:
        fleet.run_overlayctl("host", "add", member.name, "--address", member.address)
        fleet.run_overlayctl("vm", "add", f"guest-{member.name}", "--network", "tenant", "--host",
                             member.name, "--mac", MACS[member.name], "--port", "tap",
                             "--interface", "tap0")
        member.start_daemon()
    time.sleep(3)
    remove_receive_port(host)
    host.stop_daemon()
    host.start_daemon()
    time.sleep(8)
    receiver, sender = open_socket(host), open_socket(peer)
    for _ in range(20):
        sender.send(parse_mac(MACS["h1"]) + parse_mac(MACS["h2"]) + ETHER_TYPE + bytes(50))
    count = 0
    with contextlib.suppress(TimeoutError):
        while count < 20 and receiver.recv(2048):
            count += 1
    return count != 20, (f"{count} of 20 frames arrived; owner: {host.get_owner()}; "
                         f"error: {host.get_status()['error']!r}")


run_scenario(check_delivery, AdoptionFleet)
