#!/usr/bin/env python3
"""After the restore of a snapshot from before the upgrade, `export` must not print it (BK1, BK2).

The snapshot is taken under the previous release. After their upgrade a VM is added. The control
plane is rebuilt from the snapshot, and an export job runs before the hosts reach it. With
--control, the snapshot is taken just after the upgrade.
"""
import os
import time

from control_setup import ControlFleet, format_host, format_network
from harness import run_scenario


def test_restore(fleet, is_control):
    fleet.start_etcd()
    fleet.controllers[0] = fleet.start_process(
        "controller-0", os.environ["PREVIOUS_RELEASE"] + "/overlay-controller", "--listen",
        "0.0.0.0:7400", "--credentials", fleet.credentials / "controller",
        f"--etcd={fleet.etcd_endpoints[0]}",
    )
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2) + format_network("shop", 100))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait", "--connected")
    fleet.save_backup()
    fleet.kill_controllers()
    fleet.launch_controllers()
    fleet.export_inventory()
    if is_control:
        fleet.save_backup()
    fleet.add_vm("vm1", "shop", "h1", 1, "--wait")
    fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.disconnect_hosts("h1", "h2")
    fleet.restore_backup()
    fleet.launch_controllers()
    time.sleep(8)
    result = fleet.run_overlayctl("export", check=False)
    return result.returncode == 0 and "vm1" not in result.stdout, (
        f"export exited {result.returncode}, and lists vm1: {'vm1' in result.stdout}")


run_scenario(test_restore, ControlFleet)
