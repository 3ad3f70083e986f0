#!/usr/bin/env python3
"""The current export must end a restore across an exemption and `finalize` (BK3, ST15).

After the backup, h3 becomes unmanaged and exempt while its overlayd keeps running, as after
`hand-back`, and the fleet is finalized. With --control, `finalize` is left out.
"""
from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario, wait_until

HOST_NAMES = ["h1", "h2", "h3"]


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(name, number) for number, name in enumerate(HOST_NAMES, 1))
        + format_network("shop", 100)
        + format_vm("vm1", "shop", "h1", 1)
        + format_vm("vm2", "shop", "h2", 2)
    )
    for number, name in enumerate(HOST_NAMES, 1):
        fleet.start_host(name, number)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    fleet.run_overlayctl("host", "unmanage", "h3", "--wait")
    fleet.run_overlayctl("host", "set", "h3", "--exempt", "true", "--wait")
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", timeout=40)
    if not is_control:
        fleet.run_overlayctl("finalize", "--wait")
    current_inventory = fleet.export_inventory()
    previous_stage = fleet.get_host_stage("h3")

    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(
        lambda: (status := fleet.get_status()).get("is_inventory_stale")
        and not status["is_recovering"]
        and status["connected_host_count"] == len(HOST_NAMES),
        "the hosts have rejoined the restored store",
    )
    result = fleet.apply_text(current_inventory, "--wait", "--skip-absent", check=False)
    fleet.run_overlayctl("status")
    stage = fleet.get_host_stage("h3")
    return (
        result.returncode != 0 or stage != previous_stage,
        f"apply of the current export exited {result.returncode}; the exempt host went from "
        f"{previous_stage} to {stage}",
    )


run_scenario(test_restore, ControlFleet)
