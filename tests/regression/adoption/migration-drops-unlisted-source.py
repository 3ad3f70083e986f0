#!/usr/bin/env python3
"""A guest migrates to and from the host of a gateway that sends from addresses that no VM lists.

With --control, the gateway sends from its own address.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_for_delivery

ROUND_COUNT = 200


def check_migration(fleet, is_control):
    mover, gateway = fleet.create_guests(1, 2)
    fleet.apply_entries(
        format_network(100), format_vm("mover", mover),
        format_vm("gateway", gateway, "is_gateway = true"),
    )
    fleet.adopt_hosts(*fleet.hosts)
    wrong_flows = {}
    for host in fleet.hosts[::-1]:
        fleet.run_overlayctl("vm", "move", "mover", host.name, "--wait")
        arrived = TapGuest(host, 100, mover.mac, "vnet9")
        arrived.wait_for_arrival_port()
        wait_for_delivery(gateway, mover)
        for number in range(ROUND_COUNT):
            if number == ROUND_COUNT // 2:
                arrived.send_frame(BROADCAST_MAC, 0)
            for index, destination_mac in enumerate((mover.mac, BROADCAST_MAC)):
                gateway.send_frame(destination_mac, index * ROUND_COUNT + number,
                                   None if is_control else f"02:00:00:00:09:0{index}")
            time.sleep(0.001)
        fleet.run_overlayctl("wait", "--moves")
        numbers = []
        poll_until(lambda: numbers.extend(arrived.read_sequence_numbers())
                   or len(numbers) >= 2 * ROUND_COUNT, 10)
        for index, name in enumerate(("unicast", "broadcast")):
            flow = [number % ROUND_COUNT for number in numbers if number // ROUND_COUNT == index]
            if flow != list(range(ROUND_COUNT)):
                wrong_flows[f"{name} to {host.name}"] = (len(flow), flow == sorted(flow))
        mover.stop_guest()
        mover = arrived
    return bool(wrong_flows), (
        f"(count, is ordered) of the wrong flows of {ROUND_COUNT} frames: {wrong_flows}")


run_scenario(check_migration, AdoptionFleet)
