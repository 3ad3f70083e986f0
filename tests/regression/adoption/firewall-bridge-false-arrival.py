#!/usr/bin/env python3
"""MV1: the new host's own multicast must not count as the arrival of an adopted gateway.

The gateway moves from h1 to h2, where its port is a veth pair to its own firewall bridge. The guest
stays on h1. With --control, the VM is no gateway.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import count_delivered, run_scenario, wait_for_delivery


def check_armed_move(fleet, is_control):
    gateway, neighbor, client = fleet.create_guests(1, 2, 3)
    fleet.apply_entries(
        format_network(100), format_vm("gateway", gateway, "" if is_control else "is_gateway=true"),
        format_vm("neighbor", neighbor), format_vm("client", client))
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, gateway)
    fleet.run_overlayctl("vm", "move", "gateway", "h2", "--wait")
    neighbor.host.run_shell(
        "ip link add fwbr7 up type bridge; "
        f"ip link add fwpr7 address fe{gateway.mac[2:]} master br100 up type veth peer name fwln7; "
        "ip link set fwln7 master fwbr7 up")
    time.sleep(8)
    counts = count_delivered(client, gateway), count_delivered(gateway, client)
    has_finished = fleet.run_overlayctl(
        "--timeout", 1, "wait", "--moves", check=False).returncode == 0
    return counts != (20, 20), (
        f"8 s after the port's creation, {counts[0]} of 20 frames reached the guest on h1 and "
        f"{counts[1]} of 20 left it; the move has {'finished' if has_finished else 'not finished'}")


run_scenario(check_armed_move, AdoptionFleet)
