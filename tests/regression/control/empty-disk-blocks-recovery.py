#!/usr/bin/env python3
"""A connected host without tables must not block the `apply` that ends a restore (BK1).

After the backup, network red is replaced by blue with the same VNI, and both hosts confirm that.
etcd is restored, and h2 returns with an empty disk. With --control, h2 keeps its disk.
"""
import shutil
import time

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario, wait_until

HOSTS = format_host("h1", 1) + format_host("h2", 2)


def format_tenant(name):
    return (format_network(name, 100) + format_vm(f"{name}1", name, "h1", 1)
            + format_vm(f"{name}2", name, "h2", 2))


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(HOSTS + format_tenant("red"))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    fleet.apply_text(HOSTS, "--wait")
    wait_until(lambda: not fleet.get_status()["quarantined_vnis"], "VNI 100 is free")
    text = HOSTS + format_tenant("blue")
    fleet.apply_text(text, "--wait")

    fleet.get_host("h2").kill_daemon()
    if not is_control:
        shutil.rmtree(fleet.directory / "h2")
    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    fleet.start_host("h2", 2)
    time.sleep(7)  # Exceeds the 5 s lease of the backup's presence keys.
    wait_until(lambda: fleet.get_status()["connected_host_count"] == 2, "h1 and h2 have rejoined")
    result = fleet.apply_text(text, "--wait", "--skip-absent", check=False, timeout=8)
    return result.returncode != 0, f"apply exited {result.returncode} with every host connected"


run_scenario(test_restore, ControlFleet)
