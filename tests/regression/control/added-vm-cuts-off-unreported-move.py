#!/usr/bin/env python3
"""A recovery must not cut off a guest whose live move is armed on current hosts (BK4).

vm1 is to move from h1 to h3, and its guest still runs on h1. etcd is lost, and refilled while no
host is connected. Before the hosts rejoin, the operator adds another VM to the network. With
--empty-disk, the bystander h4 instead rejoins first without a state file. --control has neither.
"""
import shutil
import sys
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
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3, 4))
        + format_network("red", 100) + format_vm("vm1", "red", "h1", 1)
        + format_vm("vm2", "red", "h2", 2) + format_vm("vm4", "red", "h4", 4))
    for number in (1, 2, 3, 4):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    guest, peer = Guest("vm1", 1), Guest("vm2", 2)
    # All hosts share one network namespace, so the new device needs another name.
    fleet.run_overlayctl("vm", "move", "vm1", "h3", "--interface", "vm1-new", "--wait")
    if count_delivered_frames(peer, guest) != 50:
        raise SetupError("vm1 is unreachable before the recovery")
    current_inventory = fleet.export_inventory()

    fleet.disconnect_hosts("h1", "h2", "h3", "h4")
    fleet.destroy_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    fleet.apply_text(current_inventory)
    if not is_control and "--empty-disk" in sys.argv:
        fleet.get_host("h4").kill_daemon()
        shutil.rmtree(fleet.directory / "h4")
        fleet.start_host("h4", 4)
        wait_for_absent_hosts("h1", "h2", "h3")
    elif not is_control:
        fleet.add_vm("vm5", "red", "h2", 5)
    wait_for_absent_hosts()
    time.sleep(2)
    frame_count = count_delivered_frames(peer, guest)
    return frame_count != 50, f"{frame_count} of 50 frames reached the guest on h1"


run_scenario(test_recovery, ControlFleet)
