#!/usr/bin/env python3
"""A migrated guest announces itself once, and no frame of it reaches its relay.

In the first move a bridge filter drops the announcement. In the second, the guest's port has no
classifier yet. With --control, neither happens.
"""

import signal

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, poll_until, run_scenario, wait_until


def check_arrivals(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    first, second, _ = fleet.hosts
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    if not is_control:
        second.run_shell(
            "nft add table bridge guests; "
            "nft add chain bridge guests filter '{ type filter hook forward priority 0; }'; "
            "nft add rule bridge guests filter iifname vnet9 drop"
        )
    for host in (second, first):
        is_stopped = host is first and not is_control
        fleet.run_overlayctl("vm", "move", "vnet1", host.name, "--wait")
        if is_stopped:
            host.daemon.send_signal(signal.SIGSTOP)
        arrived = TapGuest(host, 100, mover.mac, "vnet9")
        wait_until(lambda: "forwarding" in host.run_shell("bridge link show dev vnet9"), "it is up")
        if fleet.run_overlayctl("--timeout", 1, "wait", "--moves", check=False).returncode == 0:
            return True, f"the move to {host.name} ended before the guest had sent"
        arrived.send_frame(BROADCAST_MAC, 0)
        mover.stop_guest()
        host.daemon.send_signal(signal.SIGCONT)
        if not poll_until(lambda: count_delivered(client, arrived, 3) == 3, 20):
            return True, f"the guest is unreachable on {host.name}"
        fleet.run_overlayctl("wait", "--moves")
        mover = arrived
    return False, "the guest is reachable after both moves"


run_scenario(check_arrivals, AdoptionFleet)
