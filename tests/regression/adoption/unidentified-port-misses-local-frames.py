#!/usr/bin/env python3
"""A guest resumes on a new port while that host's overlayd is stopped, and talks to a neighbor.

Each frame must arrive once and in order, except those from another VM's address. With --control,
overlayd is not stopped.
"""

import signal

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_for_delivery

ROUND_COUNT = 100
SPOOFED_NUMBER = 9999


def check_migration(fleet, is_control):
    mover, neighbor = guests = fleet.create_guests(1, 2)
    new_host = neighbor.host
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    wait_for_delivery(neighbor, mover)
    new_host.daemon.send_signal(signal.SIGCONT if is_control else signal.SIGSTOP)
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    for number in range(ROUND_COUNT):
        if number == ROUND_COUNT // 2:
            new_host.daemon.send_signal(signal.SIGCONT)
        arrived.send_frame(neighbor.mac, SPOOFED_NUMBER, source_mac="52:54:00:00:09:09")
        arrived.send_frame(neighbor.mac, number)
        arrived.send_frame(BROADCAST_MAC, ROUND_COUNT + number)
        neighbor.send_frame(mover.mac, number)
    sent, received = [], []

    def has_all_frames():
        sent.extend(neighbor.read_sequence_numbers())
        received.extend(arrived.read_sequence_numbers())
        return len(sent) >= 2 * ROUND_COUNT and len(received) >= ROUND_COUNT

    poll_until(has_all_frames, 15)
    fleet.run_overlayctl("wait", "--moves")
    has_all_frames()
    flows = {"unicast from the guest": [number for number in sent if number < ROUND_COUNT],
             "broadcast from the guest": [number - ROUND_COUNT for number in sent
                                          if number >= ROUND_COUNT],
             "to the guest": received}
    wrong_flows = {name: flow for name, flow in flows.items() if flow != list(range(ROUND_COUNT))}
    return bool(wrong_flows), f"flows that differ from 0 to {ROUND_COUNT - 1}: {wrong_flows}"


run_scenario(check_migration, AdoptionFleet)
