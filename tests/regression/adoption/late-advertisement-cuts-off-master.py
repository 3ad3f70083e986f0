#!/usr/bin/env python3
"""A VRRP failover during a short pause of overlayd must leave the shared address reachable.

While h1's overlayd is stopped for 60 ms, the master on h2 advertises for the last time, and the
backup on h1 then announces the shared address. With --control, overlayd keeps running.
"""

import signal
import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:07"
FAILOVER_COUNT = 8


def fail_over_address(master, backup, pauses_daemon):
    wait_for_delivery(master, backup)
    master.send_frame(BROADCAST_MAC, 0, source_mac=SHARED_MAC)
    time.sleep(0.1)
    if pauses_daemon:
        backup.host.daemon.send_signal(signal.SIGSTOP)
    for guest in (master, backup):
        time.sleep(0.02)
        guest.send_frame(BROADCAST_MAC, 1, source_mac=SHARED_MAC)
    time.sleep(0.02)
    backup.host.daemon.send_signal(signal.SIGCONT)
    time.sleep(1)


def check_failover(fleet, is_control):
    backup, client, master = fleet.create_guests(1, 1, 2)
    shared = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100), format_vm("client", client), format_vm("master", master, shared),
        format_vm("backup", backup, shared),
    )
    fleet.adopt_hosts(*fleet.hosts)
    counts = []
    for _ in range(FAILOVER_COUNT):
        fail_over_address(master, backup, not is_control)
        master.read_frames()
        count = count_delivered(client, backup, destination_mac=SHARED_MAC)
        counts.append((count, len(master.read_sequence_numbers())))
    # overlayd may read the two frames in either order, so either VM may be the owner.
    return any(sum(pair) < 20 for pair in counts), (
        f"of 20 frames after each failover, the new and the former master got {counts}")


run_scenario(check_failover, AdoptionFleet)
