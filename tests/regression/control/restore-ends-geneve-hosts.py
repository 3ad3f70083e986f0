#!/usr/bin/env python3
"""An etcd restore must not end a live overlayd-geneve (BK2, BK3).

The backup lists an exempt gateway that has since been removed. With --control, the backup is saved
after the removal, and is outdated only by an unrelated network.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        format_host("h1", 1) + format_host("h2", 2) + format_host("gateway", 9, "exempt = true") +
        format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
        format_vm("vm2", "shop", "h2", 2) + format_vm("router", "shop", "gateway", 9))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", timeout=30)
    fleet.run_overlayctl("finalize", "--wait")
    if not is_control:
        fleet.save_backup()
    fleet.run_overlayctl("evict", "gateway", "--wait")
    if is_control:
        fleet.save_backup()
    fleet.run_overlayctl("network", "add", "other", "--vni", 200)
    for host in fleet.hosts:
        if host.hand_over(build="overlayd-geneve", waits=False) != 0:
            raise SetupError(f"the handover of {host.name} to overlayd-geneve failed")
    fleet.run_overlayctl("wait")
    current_inventory = fleet.export_inventory()
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames were lost before the restore")

    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    time.sleep(6)  # Exceeds the hosts' longest reconnect backoff of 2 s.
    fleet.apply_text(current_inventory, "--wait", "--skip-absent")
    delivered_count = count_delivered_frames(source, destination)
    exit_statuses = {host.name: host.daemon.poll() for host in fleet.hosts
                     if host.daemon.poll() is not None}
    for name in exit_statuses:
        print(f"{name}: {fleet.get_host(name).read_log().splitlines()[-1]}")
    return (bool(exit_statuses) or delivered_count != 50,
            f"after the etcd restore {len(exit_statuses)} of 2 live overlayd-geneve processes "
            f"exited {exit_statuses}, and {delivered_count} of 50 frames were delivered")


run_scenario(test_restore, ControlFleet)
