#!/usr/bin/env python3
"""A host that first connects after a recovery must not lower the other hosts' stage (B4, BK2).

The fleet is at `contracted` in the backup and stays there. h3 is added after the backup, and its
overlayd is installed only after etcd was restored and the current export applied. With --control,
etcd is not restored.
"""
import time

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario, wait_until

INVENTORY = (
    format_host("h1", 1)
    + format_host("h2", 2)
    + format_network("shop", 100)
    + format_vm("vm1", "shop", "h1", 1)
    + format_vm("vm2", "shop", "h2", 2)
)


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(INVENTORY)
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", timeout=40)
    fleet.save_backup()
    fleet.run_overlayctl("host", "add", "h3", "--address", "127.0.1.3")
    current_inventory = fleet.export_inventory()
    time.sleep(1)

    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
        wait_until(
            lambda: (status := fleet.get_status()).get("is_inventory_stale")
            and not status["is_recovering"],
            "the hosts have rejoined the restored store",
        )
    fleet.apply_text(current_inventory, "--wait", "--skip-absent")
    fleet.start_host("h3", 3)

    observed_stages = set()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        observed_stages.update(fleet.get_host_stage(name) for name in ["h1", "h2"])
        time.sleep(0.1)
    fleet.run_overlayctl("status")
    stages = {host.name: fleet.get_host_stage(host.name) for host in fleet.hosts}
    return (
        observed_stages != {"contracted"},
        f"h1 and h2 had confirmed contracted, and were then at {sorted(observed_stages)}; "
        f"final stages: {stages}",
    )


run_scenario(test_restore, ControlFleet)
