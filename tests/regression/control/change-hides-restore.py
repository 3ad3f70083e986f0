#!/usr/bin/env python3
"""An inventory change before the hosts have rejoined must not hide an etcd restore (BK2, BK3).

After the backup, one `apply` adds vm3 and removes vm2's permission to reach vm1. The controllers
restart on the restored store and get a `network add` before any host has reconnected. With
--control, that command is left out.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario

COMMON_ENTRIES = (
    format_host("h1", 1)
    + format_host("h2", 2)
    + format_network("shop", 100, 'rules = [{ source_tag = 66, action = "deny" }]')
    + format_vm("vm1", "shop", "h1", 1)
)


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(COMMON_ENTRIES + format_vm("vm2", "shop", "h2", 2))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    fleet.save_backup()
    fleet.apply_text(
        COMMON_ENTRIES
        + format_vm("vm2", "shop", "h2", 2, "tags = [66]")
        + format_vm("vm3", "shop", "h2", 3),
        "--wait",
    )
    destination, denied_source, added_source = Guest("vm1", 1), Guest("vm2", 2), Guest("vm3", 3)

    def count_frames():
        return (
            count_delivered_frames(added_source, destination),
            count_delivered_frames(denied_source, destination),
        )

    if count_frames() != (50, 0):
        raise SetupError("the inventory was not in effect before the restore")

    fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.restore_backup()
    # Makes deterministic what the hosts' reconnect backoff of up to 2 s makes likely.
    fleet.disconnect_hosts("h1", "h2")
    fleet.launch_controllers()
    if not is_control:
        fleet.run_overlayctl("network", "add", "other", "--vni", 200, check=False, timeout=5)
    fleet.disconnect_hosts()
    time.sleep(8)
    fleet.run_overlayctl("status")
    is_reported = fleet.get_status()["is_inventory_stale"]
    added_count, denied_count = count_frames()
    return (
        (added_count, denied_count) != (50, 0),
        f"restore reported: {is_reported}; delivered {added_count} of 50 frames from the VM "
        f"added after the backup, and {denied_count} of 50 from the VM that a rule denies",
    )


run_scenario(test_restore, ControlFleet)
