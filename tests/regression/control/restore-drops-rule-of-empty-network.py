#!/usr/bin/env python3
"""The runbook's restore must not silently undo a change that no host's tables contain (BK2).

After the backup, the network `shop`, which has no VM yet, gets `default = "deny"`. The controllers
fail together with etcd. The operator follows the runbook, with the current export at hand, and
then adds two VMs. With --control, the controllers keep running.
"""
import time

from control_setup import ControlFleet, Guest, count_delivered_frames, format_host, format_network
from harness import run_scenario, wait_until

HOSTS = format_host("h1", 1) + format_host("h2", 2)


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(HOSTS + format_network("shop", 100))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait", "--connected")
    fleet.save_backup()
    fleet.apply_text(HOSTS + format_network("shop", 100, 'default = "deny"'), "--wait")
    current_export = fleet.export_inventory()
    time.sleep(2)
    if not is_control:
        fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.restore_backup()
    if not is_control:
        fleet.launch_controllers()
    time.sleep(8)  # Exceeds the 5 s lease of the backup's presence keys.
    wait_until(lambda: fleet.get_status().get("absent_hosts") == [], "hosts rejoin")
    fleet.run_overlayctl("status")
    is_stale = fleet.get_status()["is_inventory_stale"]
    if is_stale:
        fleet.apply_text(current_export, "--wait", "--skip-absent")
    export = fleet.run_overlayctl("export", check=False)
    for number in (1, 2):
        fleet.add_vm(f"vm{number}", "shop", f"h{number}", number, "--wait")
    frame_count = count_delivered_frames(Guest("vm1", 1), Guest("vm2", 2))
    return frame_count > 0, (
        f"status asked for an apply: {is_stale}; export exited {export.returncode} and has the "
        f"rule: {'deny' in export.stdout}; {frame_count} of 50 denied frames were delivered")


run_scenario(test_restore, ControlFleet)
