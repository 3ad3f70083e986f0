#!/usr/bin/env python3
"""MV1, RS14: a handover of a move's new host must not repeat an unmanaged host's broadcasts.

The VM moves from h1 to h2. Both hosts have another VM, so the unmanaged h3 floods to both. h2 hands
over while h1 is not yet retired. With --control, h2 does not hand over.
"""

import threading
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

HANDOVER_COUNT = 3


def check_broadcasts(fleet, is_control):
    mover, client, *neighbors = fleet.create_guests(1, 3, 1, 2)
    old_host, new_host, unmanaged_host = fleet.hosts
    fleet.apply_guests(mover, client, *neighbors)
    fleet.adopt_hosts(old_host, new_host)
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    unmanaged_host.run_adopt("sync")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    mover.read_frames()
    arrived.send_frame(BROADCAST_MAC, 0)
    wait_for_delivery(client, arrived)
    numbers, sent_count, stop_event = [], 0, threading.Event()

    def exchange_broadcasts():
        nonlocal sent_count
        while not stop_event.wait(0.0005):
            client.send_frame(BROADCAST_MAC, sent_count)
            sent_count += 1
            numbers.extend(arrived.read_sequence_numbers())

    thread = threading.Thread(target=exchange_broadcasts)
    thread.start()
    for _ in range(HANDOVER_COUNT):
        time.sleep(0.3)
        if not is_control:
            previous_process = new_host.daemon
            new_host.start_daemon("--handover", waits=False)
            previous_process.wait(20)
    time.sleep(0.5)
    stop_event.set()
    thread.join()
    time.sleep(0.5)
    numbers.extend(arrived.read_sequence_numbers())
    return numbers != list(range(sent_count)), (
        f"of {sent_count} broadcasts, {len(numbers) - len(set(numbers))} arrived twice and "
        f"{sent_count - len(set(numbers))} were lost")


run_scenario(check_broadcasts, AdoptionFleet)
