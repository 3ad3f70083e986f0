#!/usr/bin/env python3
"""After a restore, an inventory that lists an unmanaged host must not reach `committed` hosts
(ST5, BK3, DG1).

The backup predates `host manage h2`, and the recovery starts from `export --stale`. With
--control, the backup is saved after `host manage h2`.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        format_host("h1", 1) + format_host("h2", 2, "managed = false") +
        format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
        format_vm("vm2", "shop", "h2", 2))
    fleet.start_host("h1", 1)
    fleet.run_overlayctl("wait")
    if not is_control:
        fleet.save_backup()
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("host", "manage", "h2", "--wait")
    if is_control:
        fleet.save_backup()
    fleet.run_overlayctl("network", "add", "other", "--vni", 200)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames were lost before the restore")

    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: [host["confirmed_stage"] for host in fleet.get_host_states().values()] ==
               ["switched"] * 2, "both hosts have been read back")
    result = fleet.apply_text(
        fleet.export_inventory("--stale"), "--wait", "--skip-absent", check=False
    )
    stage_result = fleet.run_overlayctl(
        "stage", "committed", "--all", "--wait", check=False, timeout=10
    )
    time.sleep(6)  # Exceeds the 3 s of a lease.
    delivered_count = count_delivered_frames(source, destination, timeout=8)
    fleet.run_overlayctl("status", "--hosts")
    fleet.run_overlayctl("trace", "vm1", "vm2", check=False)
    is_managed_in_status = fleet.get_host_states()["h2"]["is_managed"]
    is_managed_in_export = "managed = false" not in fleet.export_inventory("--stale")
    is_inconsistent = result.returncode == 0 and is_managed_in_status != is_managed_in_export
    return (delivered_count != 50 or is_inconsistent,
            f"apply exited {result.returncode} and stage committed {stage_result.returncode}, then "
            f"{delivered_count} of 50 frames were delivered; h2 is managed: "
            f"{is_managed_in_status} in status, {is_managed_in_export} in export")


run_scenario(test_restore, ControlFleet)
