#!/usr/bin/env python3
"""A remote master's advertisement that overlayd reads late must not cut off a shared address.

The local backup announces the address while that frame waits for a stopped overlayd, and then stays
silent. With --control, overlayd keeps running.
"""

import signal
import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, poll_until, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:07"
REPAIR_TIMEOUT_S = 20


def check_failover(fleet, is_control):
    backup, client, master = fleet.create_guests(1, 1, 2)
    shared = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100), format_vm("client", client), format_vm("master", master, shared),
        format_vm("backup", backup, shared),
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(master, backup)
    if not is_control:
        backup.host.daemon.send_signal(signal.SIGSTOP)
    for guest in (master, backup):
        time.sleep(0.02)
        guest.send_frame(BROADCAST_MAC, 1, source_mac=SHARED_MAC)
    backup.host.daemon.send_signal(signal.SIGCONT)
    wait_for_delivery(master, backup)
    # overlayd may read the two frames in either order, so either VM may be the owner.
    is_reachable = poll_until(
        lambda: any(count_delivered(client, guest, destination_mac=SHARED_MAC) == 20
                    for guest in (backup, master)), REPAIR_TIMEOUT_S)
    return not is_reachable, f"the client reaches an owner of {SHARED_MAC}: {is_reachable}"


run_scenario(check_failover, AdoptionFleet)
