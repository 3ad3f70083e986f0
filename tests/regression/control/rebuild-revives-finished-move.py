#!/usr/bin/env python3
"""A move that an outdated host reports after a recovery must not cut off a guest that has moved.

h1 reaches no controller while vm1's armed move to h3 is replaced by a cold one. etcd is lost, and
refilled while no host is connected. h1 rejoins first, or with --control last.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until


def test_recovery(fleet, is_control):
    def wait_for_absent_hosts(*names):
        fleet.disconnect_hosts(*names)
        wait_until(
            lambda: fleet.get_status().get("absent_hosts") == list(names),
            f"only {names} are absent",
        )

    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3))
        + format_network("red", 100) + format_vm("vm1", "red", "h1", 1)
        + format_vm("vm2", "red", "h2", 2))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    # All hosts share one network namespace, so the new device needs another name.
    fleet.run_overlayctl("vm", "move", "vm1", "h3", "--interface", "vm1-new", "--wait")
    wait_for_absent_hosts("h1")
    fleet.run_overlayctl("vm", "move", "vm1", "h3", "--cold", "--wait", "--skip-absent")
    guest, peer = Guest("vm1-new", 1), Guest("vm2", 2)
    if count_delivered_frames(peer, guest) != 50:
        raise SetupError("vm1 is unreachable before the recovery")
    current_inventory = fleet.export_inventory()

    fleet.disconnect_hosts("h1", "h2", "h3")
    fleet.destroy_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    fleet.apply_text(current_inventory)
    counts = []
    join_order = ["h3", "h2", "h1"] if is_control else ["h1", "h2", "h3"]
    while join_order:
        join_order.pop(0)
        wait_for_absent_hosts(*sorted(join_order))
        time.sleep(1)
        counts.append(count_delivered_frames(peer, guest))
    return counts != [50] * 3, f"after each join, {counts} of 50 frames reached the guest on h3"


run_scenario(test_recovery, ControlFleet)
