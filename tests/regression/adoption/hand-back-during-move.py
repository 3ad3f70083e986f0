#!/usr/bin/env python3
"""`hand-back` of a host from which a live move is armed. With --control, no move is armed."""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario, wait_for_delivery


def check_hand_back(fleet, is_control):
    mover, neighbor, remote = guests = fleet.create_guests(1, 1, 2)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    if not is_control:
        fleet.run_overlayctl("vm", "move", mover.port, remote.host.name, "--wait")
    wait_for_delivery(remote, mover)
    result = mover.host.run_adopt("hand-back", "--timeout", 15, check=False)
    print((result.stdout + result.stderr).strip())
    time.sleep(3)
    counts = [count_delivered(sender, mover) for sender in (remote, neighbor)]
    return counts != [20, 20], (
        f"hand-back exited {result.returncode}; the guest, which still runs there, got {counts[0]} "
        f"of 20 frames from a managed host and {counts[1]} of 20 from its own bridge")


run_scenario(check_hand_back, AdoptionFleet)
