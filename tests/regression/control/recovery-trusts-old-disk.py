#!/usr/bin/env python3
"""In a recovery, one host on a restored disk must not pull the fleet down (B4, BK4, BK5, ST2).

The disk of h3 is saved at `legacy`, and the fleet goes to `contracted`. etcd is then lost, and h3
boots on that disk after the recovery's `apply`. With --control, h3 boots on an empty disk.
"""
import shutil
import time

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario, wait_until

NUMBERS = (1, 2, 3)


def test_recovery(fleet, is_control):
    fleet.start_control_plane()
    text = format_network("red", 100) + "".join(
        format_host(f"h{number}", number) + format_vm(f"vm{number}", "red", f"h{number}", number)
        for number in NUMBERS)
    fleet.apply_text(text)
    for number in NUMBERS:
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    shutil.copytree(fleet.directory / "h3/state", fleet.directory / "old-disk")
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", "--accept-mtu-reduction")

    fleet.get_host("h3").kill_daemon()
    shutil.rmtree(fleet.directory / "h3")
    if not is_control:
        shutil.copytree(fleet.directory / "old-disk", fleet.directory / "h3/state")
    fleet.destroy_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    fleet.apply_text(text, "--wait", "--skip-absent")
    wait_until(lambda: fleet.get_status()["connected_host_count"] == 2, "h1 and h2 have rejoined")
    fleet.start_host("h3", 3)
    wait_until(lambda: fleet.get_status()["connected_host_count"] == 3, "h3 has rejoined")
    time.sleep(5)
    fleet.run_overlayctl("status")
    stages = [fleet.get_host_stage(f"h{number}") for number in NUMBERS]
    return stages[:2] != ["contracted"] * 2 or stages[2] == "legacy", (
        f"h1, h2 and h3 went from contracted to {stages}")


run_scenario(test_recovery, ControlFleet)
