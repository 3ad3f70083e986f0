#!/usr/bin/env python3
"""AD13: while overlayd is down, a guest that once migrated here must reach its local neighbors.

The guest arrives as its network's first on h2, and the neighbor starts after the move. With
--control, the neighbor starts before it.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, run_scenario


def check_delivery(fleet, is_control):
    mover, neighbor = fleet.create_guests(1, 2)
    host = neighbor.host
    fleet.apply_guests(mover, neighbor)
    fleet.adopt_hosts(*fleet.hosts)
    if not is_control:
        neighbor.stop_guest()
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(host, 100, mover.mac, mover.port)
    arrived.wait_for_arrival_port()
    mover.stop_guest()
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(8)
    if not is_control:
        neighbor = TapGuest(host, 100, neighbor.mac, neighbor.port)
    time.sleep(5)
    host.stop_daemon()
    counts = count_delivered(arrived, neighbor), count_delivered(neighbor, arrived)
    return counts != (20, 20), (f"{counts[0]} of 20 frames from the migrated guest and "
                                f"{counts[1]} of 20 to it arrived")


run_scenario(check_delivery, AdoptionFleet)
