#!/usr/bin/env python3
"""K8: a live move must keep the frames of a `nolearning` host that runs no `sync` for 6 s.

The VM moves from h1 to h2. The unmanaged h3 sends 10 s after the arrival. With --control, it has
run `sync` by then.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario, wait_for_delivery

FRAME_COUNT = 20


def check_migration(fleet, is_control, destination_mac=None):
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
    if is_control:
        client.host.run_adopt("sync")
    lost_count = FRAME_COUNT - count_delivered(client, arrived, FRAME_COUNT, destination_mac)
    return lost_count != 0, f"{lost_count} of {FRAME_COUNT} frames were lost"


if __name__ == "__main__":
    run_scenario(check_migration, AdoptionFleet)
