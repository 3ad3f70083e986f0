#!/usr/bin/env python3
"""FR1: the end of a relay must not lose an unmanaged host's frames because they are identical.

The VM has moved from h1 to h2, and h1 relays the frames of the unmanaged h3, which floods nothing.
h3 then runs `sync`. With --control, the frames are numbered.
"""

import threading
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import run_scenario, wait_for_delivery

FRAME_COUNT = 2000


def check_unicast(fleet, is_control):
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
    sync_timer = threading.Timer(0.5, client.host.run_adopt, ["sync"])
    sync_timer.start()
    count = 0
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number if is_control else 0)
        time.sleep(0.001)
        count += len(arrived.read_sequence_numbers())
    sync_timer.join()
    time.sleep(1)
    count += len(arrived.read_sequence_numbers())
    return count != FRAME_COUNT, f"{count} of {FRAME_COUNT} frames arrived"


run_scenario(check_unicast, AdoptionFleet)
