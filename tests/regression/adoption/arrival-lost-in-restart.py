#!/usr/bin/env python3
"""A migrated guest announces itself while its new host's overlayd restarts, and is then idle.

With --control, the restart ends before the announcements.
"""

import signal
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, poll_until, run_scenario, wait_for_delivery

# The intervals of QEMU's five RARP frames.
ANNOUNCEMENT_DELAYS_S = (0, 0.05, 0.15, 0.25, 0.35)
RECOVERY_TIMEOUT_S = 30


def check_arrival(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    new_host = fleet.hosts[1]
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    wait_for_delivery(client, mover)

    new_host.stop_daemon(signal.SIGKILL)
    if is_control:
        new_host.start_daemon()
    for delay_s in ANNOUNCEMENT_DELAYS_S:
        time.sleep(delay_s)
        arrived.send_frame(BROADCAST_MAC, 0)
    mover.stop_guest()
    if not is_control:
        new_host.start_daemon()

    poll_until(lambda: count_delivered(client, arrived, 1) == 1, RECOVERY_TIMEOUT_S)
    counts = [count_delivered(client, arrived, 20, mac) for mac in (mover.mac, BROADCAST_MAC)]
    result = fleet.run_overlayctl("--timeout", 3, "wait", "--moves", check=False)
    print((result.stdout + result.stderr).strip())
    arrived.send_frame(BROADCAST_MAC, 0)
    return counts != [20, 20], (
        f"with a recovery timeout of {RECOVERY_TIMEOUT_S} "
        f"s, the guest got {counts[0]} of 20 unicast "
        f"and {counts[1]} of 20 broadcast frames, and `wait --moves` exited {result.returncode}; "
        f"{count_delivered(client, arrived)} of 20 after it sent again"
    )


run_scenario(check_arrival, AdoptionFleet)
