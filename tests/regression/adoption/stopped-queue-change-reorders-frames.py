#!/usr/bin/env python3
"""A neighbor sends for 2.5 s while overlayd is stopped in the change of a port's queue length.

With --control, overlayd is not stopped.
"""

import select
import signal
import time

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery
from stalled_queue_change import stall_queue_change

FRAME_COUNT = 25
FRAME_TIMEOUT_S = 10


def check_order(fleet, is_control):
    mover, neighbor, _ = guests = fleet.create_guests(1, 1, 2)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(neighbor, mover)
    mover.read_frames()
    with stall_queue_change(fleet, mover, is_control):
        mover.host.daemon.send_signal(signal.SIGCONT if is_control else signal.SIGSTOP)
        for number in range(FRAME_COUNT):
            neighbor.send_frame(mover.mac, number)
            time.sleep(0.1)
    mover.host.daemon.send_signal(signal.SIGCONT)
    numbers = []
    while (len(numbers) < FRAME_COUNT
           and select.select([mover.descriptor], [], [], FRAME_TIMEOUT_S)[0]):
        numbers += mover.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), f"the frames arrived as {numbers}"


run_scenario(check_order, AdoptionFleet)
