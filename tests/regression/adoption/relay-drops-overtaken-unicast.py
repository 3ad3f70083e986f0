#!/usr/bin/env python3
"""FR1: an unmanaged host's first direct frames must not cost those that are still being relayed.

The VM has moved from h1 to h2, and h1 relays the frames of the unmanaged h3 on a path that takes
20 ms. h3 then runs `sync`, which --control omits.
"""

import threading
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import run_scenario, wait_for_delivery
from delay_line import DelayLine

FRAME_COUNT = 2000
PATH_DELAY_S = 0.02


def check_unicast(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client)
    DelayLine(fleet.hosts[0], fleet.hosts[1], lambda _: PATH_DELAY_S)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(client, mover)
    wait_for_delivery(arrived, client)
    mover.stop_guest()
    time.sleep(10)
    wait_for_delivery(client, arrived)
    time.sleep(0.5)
    arrived.read_sequence_numbers()
    sync_timer = threading.Timer(0.5, client.host.run_adopt, ["status" if is_control else "sync"])
    sync_timer.start()
    numbers = []
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number)
        time.sleep(0.001)
        numbers += arrived.read_sequence_numbers()
    sync_timer.join()
    time.sleep(1)
    numbers += arrived.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames arrived, "
        f"{'in' if numbers == sorted(numbers) else 'out of'} order")


run_scenario(check_unicast, AdoptionFleet)
