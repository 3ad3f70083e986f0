#!/usr/bin/env python3
"""A move of an adopted VM is armed and cancelled five times while a neighbor sends to it.

overlayd changes the queue length of its TAP device each time. The sender waits for each frame, so
no queue can overflow. With --control, no move is armed.
"""

import concurrent.futures
import select
import time

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery, wait_until

FRAME_TIMEOUT_S = 10


def check_queue_changes(fleet, is_control):
    mover, neighbor, _ = guests = fleet.create_guests(1, 1, 2)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(neighbor, mover)

    def get_queue_length():
        return int(mover.host.run_shell(f"cat /sys/class/net/{mover.port}/tx_queue_len"))

    def change_queues():
        time.sleep(0.5)
        for _ in range(0 if is_control else 5):
            fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
            wait_until(lambda: get_queue_length() >= 16384, "the queue is long")
            fleet.run_overlayctl("vm", "move", mover.port, "h1", "--force", "--wait")
            wait_until(lambda: get_queue_length() == 8192, "the queue is short again")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        changes = executor.submit(change_queues)
        number = 0
        while not changes.done():
            neighbor.send_frame(mover.mac, number)
            numbers = []
            while not numbers and select.select([mover.descriptor], [], [], FRAME_TIMEOUT_S)[0]:
                numbers = mover.read_sequence_numbers()
            if numbers != [number]:
                return True, f"expected frame {number}, got {numbers}"
            number += 1
        changes.result()
    return False, f"{number} frames arrived once and in order"


run_scenario(check_queue_changes, AdoptionFleet)
