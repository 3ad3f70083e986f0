#!/usr/bin/env python3
"""A handover of either host of a finished move must not end the relay for an unmanaged sender.

The VM has moved from h1 to h2, and the unmanaged h3 runs no `sync`. With --control, no host hands
over.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario, wait_for_delivery

FRAME_COUNT = 20


def check_relay(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(client, mover)
    wait_for_delivery(arrived, client)
    mover.stop_guest()
    time.sleep(10)
    wait_for_delivery(client, arrived)
    counts = []
    for host in fleet.hosts[:2]:
        if not is_control:
            predecessor = host.daemon
            host.start_daemon("--handover")
            predecessor.wait(timeout=20)
        counts.append(count_delivered(client, arrived, FRAME_COUNT))
    return counts != [FRAME_COUNT] * 2, (
        f"of {FRAME_COUNT} frames, {counts} arrived after the handovers of h1 and h2")


run_scenario(check_relay, AdoptionFleet)
