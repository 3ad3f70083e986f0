#!/usr/bin/env python3
"""A live migration from an unmanaged host is armed, and that host's `sync` runs during pre-copy.

With --control, `sync` does not run until the guest has left.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario, wait_for_delivery


def check_precopy(fleet, is_control):
    mover, neighbor, remote = guests = fleet.create_guests(1, 1, 2)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(remote.host)
    wait_for_delivery(remote, mover)
    fleet.run_overlayctl("vm", "move", mover.port, remote.host.name, "--wait")
    TapGuest(remote.host, 100, mover.mac, "vnet9")
    if not is_control:
        mover.host.run_adopt("sync")
    time.sleep(5)
    counts = [count_delivered(sender, mover) for sender in (remote, neighbor)]
    return counts != [20, 20], (
        f"the guest, still running on its old host, got {counts[0]} of 20 "
        f"frames from a managed host and {counts[1]} of 20 from its own bridge"
    )


run_scenario(check_precopy, AdoptionFleet)
