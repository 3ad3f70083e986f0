#!/usr/bin/env python3
"""K26: `take-over --clsact` and its `hand-back` must lose no frame.

Each direction carries one flow of about 10,000 frames/s. With --control, `take-over` runs without
--clsact.
"""

import multiprocessing
import os
import time

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery

CYCLE_COUNT = 6
SEND_INTERVAL_S = 1 / 10_000


def run_streams(guests, stop_event, results):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    numbers, sent_count = (set(), set()), 0
    while not stop_event.is_set():
        next_time = time.monotonic() + SEND_INTERVAL_S
        for index, guest in enumerate(guests):
            guest.send_frame(guests[1 - index].mac, sent_count)
            numbers[index].update(guest.read_sequence_numbers())
        sent_count += 1
        while time.monotonic() < next_time:
            pass
    time.sleep(1)
    for index, guest in enumerate(guests):
        numbers[index].update(guest.read_sequence_numbers())
    results.put((sent_count, [sent_count - len(received) for received in numbers]))


def check_loss(fleet, is_control):
    guests = fleet.create_guests(1, 2)
    host = guests[0].host
    fleet.apply_guests(*guests)
    host.start_daemon()
    wait_for_delivery(*guests)
    stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
    multiprocessing.Process(target=run_streams, args=(guests, stop_event, results)).start()
    for _ in range(CYCLE_COUNT):
        time.sleep(0.3)
        host.run_adopt("take-over", *(() if is_control else ("--clsact",)))
        time.sleep(0.3)
        host.run_adopt("hand-back")
    stop_event.set()
    sent_count, lost_counts = results.get(timeout=20)
    return any(lost_counts), (f"of {sent_count} frames each, {lost_counts[0]} inbound and "
                              f"{lost_counts[1]} outbound were lost in {CYCLE_COUNT} cycles")


run_scenario(check_loss, AdoptionFleet)
