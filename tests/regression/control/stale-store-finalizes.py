#!/usr/bin/env python3
"""`finalize` must be refused while the host list is known to be stale (ST6, BK3).

h3 is added to a contracted fleet and stays at `committed`, because UDP 6081 is closed toward it.
etcd is restored from a backup without h3. With --control, the backup is saved after `host add`.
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
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait")
    fleet.underlay.set_rules("ip daddr 127.0.1.3 udp dport 6081 drop")
    if not is_control:
        fleet.save_backup()
    fleet.run_overlayctl("host", "add", "h3", "--address", "127.0.1.3")
    if is_control:
        fleet.save_backup()
    fleet.start_host("h3", 3)
    fleet.add_vm("vm3", "shop", "h3", 3, "--wait")
    source, destination = Guest("vm1", 1), Guest("vm3", 3)
    if count_delivered_frames(source, destination, timeout=8) != 50:
        raise SetupError("frames were lost before the restore")

    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    time.sleep(6)
    result = fleet.run_overlayctl("finalize", check=False)
    time.sleep(6)  # Exceeds the 5.1 s in which a format closes.
    delivered_count = count_delivered_frames(source, destination, timeout=8)
    return (result.returncode == 0 or delivered_count != 50,
            f"finalize exited {result.returncode} with a stale inventory; then {delivered_count} "
            "of 50 frames were delivered")


run_scenario(test_restore, ControlFleet)
