#!/usr/bin/env python3
"""The `apply` that ends a restore must not cut off a guest whose live move is armed (BK1, MV2).

vm1 is to move from h1 to h3, and its guest still runs on h1, as during a long pre-copy. etcd is
restored, and the current export is applied. With --control, the export is applied without a
restore.
"""
import subprocess
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until


def has_device(name):
    return subprocess.run(["ip", "link", "show", "dev", name], capture_output=True).returncode == 0


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3))
        + format_network("red", 100) + format_vm("vm1", "red", "h1", 1)
        + format_vm("vm2", "red", "h2", 2))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    guest, peer = Guest("vm1", 1), Guest("vm2", 2)
    # All hosts share one network namespace, so the new device needs another name.
    fleet.run_overlayctl("vm", "move", "vm1", "h3", "--interface", "vm1-new", "--wait")
    fleet.save_backup()
    fleet.add_vm("vm4", "red", "h2", 4, "--wait")
    current_inventory = fleet.export_inventory()

    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
        wait_until(
            lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore"
        )
        time.sleep(3)
    if count_delivered_frames(peer, guest) != 50:
        raise SetupError("vm1 is unreachable before the apply")
    print("moving VMs:", fleet.get_status()["moving_vms"])
    result = fleet.apply_text(current_inventory, "--wait", "--skip-absent", check=False)
    time.sleep(1)
    delivered_count = count_delivered_frames(peer, guest)
    return delivered_count != 50, (
        f"apply exited {result.returncode}; {delivered_count} of 50 frames reached the guest on "
        f"h1, and its device {'exists' if has_device('vm1') else 'was deleted'}")


run_scenario(test_restore, ControlFleet)
