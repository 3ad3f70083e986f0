#!/usr/bin/env python3
"""K8: a live move must keep the frames from an unmanaged host whose device has `nolearning`.

The VM moves from h1 to h2, and its TAP device on h1 is closed. h3 has not seen the move armed, and
runs `sync` 1.5 s after the arrival. It sends unicast frames and broadcasts throughout. With
--control, h3 is adopted.
"""

import threading
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 600


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts[:3 if is_control else 2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    wait_for_delivery(arrived, client)
    mover.stop_guest()
    sync_timer = threading.Timer(1.5, client.host.run_adopt, ["sync"])
    sync_timer.start()
    for number in range(FRAME_COUNT):
        client.send_frame(BROADCAST_MAC if number % 2 else mover.mac, number)
        time.sleep(0.005)
    sync_timer.join()
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(0.5)
    numbers = [number for number in arrived.read_sequence_numbers() if number < FRAME_COUNT]
    wait_for_delivery(client, arrived)
    is_ordered = all([number for number in numbers if number % 2 == parity]
                     == list(range(parity, FRAME_COUNT, 2)) for parity in (0, 1))
    return not is_ordered, (f"{len(set(numbers))} of {FRAME_COUNT} frames arrived as "
                            f"{len(numbers)} copies; complete and in order: {is_ordered}")


run_scenario(check_migration, AdoptionFleet)
