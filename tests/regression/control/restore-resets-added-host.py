#!/usr/bin/env python3
"""A host that was added after the backup must keep its confirmed stage in a restore (BK2, ST7).

With --control, the backup is saved after `host add`, and still before the stage change.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        format_host("h1", 1)
        + format_host("h2", 2)
        + format_network("shop", 100)
        + format_vm("vm1", "shop", "h1", 1)
    )
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("wait")
    if not is_control:
        fleet.save_backup()
    fleet.run_overlayctl("host", "add", "h3", "--address", "127.0.1.3")
    fleet.start_host("h3", 3)
    fleet.run_overlayctl("wait")
    if is_control:
        fleet.save_backup()
    fleet.add_vm("vm3", "shop", "h3", 3, "--wait")
    fleet.run_overlayctl("stage", "switched", "--hosts", "h1,h3", "--wait")
    current_inventory = fleet.export_inventory()
    # A switched pair does not need VXLAN, and `rollback` would keep both hosts at `switched`.
    fleet.underlay.set_rules("ip saddr 127.0.1.1 ip daddr 127.0.1.3 udp dport 4789 drop")
    source, destination = Guest("vm1", 1), Guest("vm3", 3)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames were lost before the restore")

    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    time.sleep(4)  # Exceeds the hosts' longest reconnect backoff of 2 s.
    fleet.apply_text(current_inventory, "--wait")
    time.sleep(7)  # Exceeds the 5.1 s in which a format closes.
    fleet.run_overlayctl("status", "--hosts")
    stage = fleet.get_host_stage("h3")
    delivered_count = count_delivered_frames(source, destination, timeout=8)
    return (stage != "switched" or delivered_count != 50,
            f"h3 had confirmed stage switched and is at {stage} after the restore; "
            f"{delivered_count} of 50 frames were delivered")


run_scenario(test_restore, ControlFleet)
