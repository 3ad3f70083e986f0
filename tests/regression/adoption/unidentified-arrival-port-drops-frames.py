#!/usr/bin/env python3
"""MV1: a guest that resumes before overlayd has identified its new port must lose no frames.

The new host's overlayd is stopped for 1 s, as a slow control thread would be, while the guest's
port appears and the guest resumes. With --control, the port is identified before the stop.
"""

import signal
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import run_scenario, wait_for_delivery

FRAME_COUNT = 200


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    new_host = fleet.hosts[1]
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    wait_for_delivery(mover, client)
    if not is_control:
        new_host.daemon.send_signal(signal.SIGSTOP)
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    if is_control:
        arrived.wait_for_arrival_port()
        time.sleep(0.5)
        new_host.daemon.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    for number in range(FRAME_COUNT):
        if number == 50:
            new_host.daemon.send_signal(signal.SIGCONT)
        arrived.send_frame(client.mac, number)
        time.sleep(0.01)
    time.sleep(2)
    lost_count = len(set(range(FRAME_COUNT)) - set(client.read_sequence_numbers()))
    return lost_count > 0, f"{lost_count} of the guest's first {FRAME_COUNT} frames were lost"


run_scenario(check_migration, AdoptionFleet)
