#!/usr/bin/env python3
"""The `apply` that refills an empty etcd must not cut off a guest whose live move is armed (BK4).

vm1 is to move from h1 to h3, and its guest still runs on h1. etcd is lost without a backup, and the
current export is applied. With --control, etcd is restored from a backup that has the hosts.
With --early, the apply follows at once. With --absent, h1 and h3 reach no controller before it, and
with --all-absent no host does. --build names the hosts' program.
"""
import sys
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until


def test_recovery(fleet, is_control):
    build = sys.argv[sys.argv.index("--build") + 1] if "--build" in sys.argv else "overlayd"
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3))
        + format_network("red", 100) + format_vm("vm1", "red", "h1", 1)
        + format_vm("vm2", "red", "h2", 2))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number, build)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    guest, peer = Guest("vm1", 1), Guest("vm2", 2)
    # All hosts share one network namespace, so the new device needs another name.
    fleet.run_overlayctl("vm", "move", "vm1", "h3", "--interface", "vm1-new", "--wait")
    current_inventory = fleet.export_inventory()

    absent_hosts = (["h1", "h2", "h3"] if "--all-absent" in sys.argv
                    else ["h1", "h3"] if "--absent" in sys.argv else [])
    if absent_hosts:
        fleet.disconnect_hosts(*absent_hosts)
    fleet.destroy_etcd()
    if is_control:
        fleet.restore_backup()
    else:
        fleet.start_etcd()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    if "--early" not in sys.argv:
        time.sleep(6)  # Exceeds the 5 s lease of the backup's presence keys.
        if count_delivered_frames(peer, guest) != 50:
            raise SetupError("vm1 is unreachable before the apply")
    result = fleet.apply_text(current_inventory, "--wait", "--skip-absent", check=False)
    if absent_hosts:
        fleet.disconnect_hosts()
        fleet.run_overlayctl("wait", check=False, timeout=10)
    if result.returncode == 0:
        fleet.run_overlayctl("wait", "--connected", check=False, timeout=5)
    time.sleep(2)
    delivered_count = count_delivered_frames(peer, guest)
    return delivered_count != 50, (
        f"apply exited {result.returncode}; {delivered_count} of 50 frames reached the guest on h1")


run_scenario(test_recovery, ControlFleet)
