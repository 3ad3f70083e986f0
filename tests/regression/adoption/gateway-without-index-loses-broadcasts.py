#!/usr/bin/env python3
"""A guest that moves to its gateway's host must get each frame from an unlisted address once.

The gateway has sent from 1,000 unlisted addresses within a minute. With --control, from 20.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

ROUND_COUNT = 600


def format_source(index):
    return f"0a:00:00:00:{index >> 8:02x}:{index & 0xff:02x}"


def check_migration(fleet, is_control):
    gateway, mover = fleet.create_guests(1, 2)
    fleet.apply_entries(
        format_network(100), format_vm("gateway", gateway, "is_gateway = true"),
        format_vm("mover", mover),
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(gateway, mover)
    address_count = 20 if is_control else 1000
    for index in range(address_count):
        gateway.send_frame(BROADCAST_MAC, 0, source_mac=format_source(index))
    fleet.run_overlayctl("vm", "move", "mover", "h1", "--wait")
    arrived = TapGuest(gateway.host, 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(gateway, mover)
    source_mac = format_source(address_count - 1)
    for number in range(ROUND_COUNT):
        if number == ROUND_COUNT // 6:
            arrived.send_frame(BROADCAST_MAC, 0)
        gateway.send_frame(mover.mac, number, source_mac=source_mac)
        gateway.send_frame(BROADCAST_MAC, ROUND_COUNT + number, source_mac=source_mac)
        time.sleep(0.003)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    numbers = arrived.read_sequence_numbers()
    flows = {"unicast": [number for number in numbers if number < ROUND_COUNT],
             "broadcast": [number - ROUND_COUNT for number in numbers if number >= ROUND_COUNT]}
    findings = [f"{name}: {ROUND_COUNT - len(set(flow))} lost, {len(flow) - len(set(flow))} "
                f"repeated, in order: {flow == sorted(flow)}" for name, flow in flows.items()]
    return any(flow != list(range(ROUND_COUNT)) for flow in flows.values()), "; ".join(findings)


run_scenario(check_migration, AdoptionFleet)
