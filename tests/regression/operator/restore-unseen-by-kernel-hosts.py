#!/usr/bin/env python3
"""A restore must not make `sync` erase the VMs that kernel VXLAN hosts got after the backup (BK2).

vm2 is added on the unmanaged host h2 after the backup. The managed host h3 is in no network with
it. The controller fails together with etcd, and the runbook's restore is followed. With --control,
the controller keeps running.
"""
import os
import shutil
import subprocess
import time

from adopted_fleet import add_guest, get_guest, start_kernel_fleet
from harness import (BIN_DIRECTORY, IS_CONTROL, format_mac, poll_until, run_command, run_scenario,
                     wait_until)
from operator_setup import OperatorFleet, Stream, get_address


def run_etcdctl(*arguments):
    run_command("etcdctl", *arguments, env=dict(os.environ, ETCDCTL_API="3"))


def start_sync(fleet, index):
    subprocess.Popen(
        ["nsenter", f"--net=/run/netns/h{index}", BIN_DIRECTORY / "overlay-adopt", "sync",
         "--host", f"h{index}", "--interval", "1"], env=fleet.environment)


def measure_stream():
    stream = Stream(get_guest(1), get_guest(2))
    time.sleep(0.5)
    return stream.finish_stream()


def test_restore(fleet):
    # Otherwise a new port can change the address that the hosts have resolved for the controller.
    run_command("ip", "link", "set", "switch", "address", "02:00:00:00:ff:01")
    start_kernel_fleet(fleet, 2, host_by_vm={1: 1})
    fleet.run_overlayctl("host", "add", "h3", "--address", get_address(3))
    fleet.run_overlayctl("credentials", fleet.credentials, "--host", "h3")
    fleet.add_host(3)
    fleet.get_host(3).start_daemon()
    fleet.run_overlayctl("wait", "--connected")
    for index in (1, 2):
        start_sync(fleet, index)
    backup_path = fleet.directory / "overlay.db"
    run_etcdctl("snapshot", "save", backup_path)

    fleet.run_overlayctl(
        "vm", "add", "vm2", "--network", "tenant", "--host", "h2", "--mac", format_mac(2), "--port",
        "adopted", "--wait",
    )
    add_guest(2, 2)
    wait_until(lambda: measure_stream()["lost"] == 0, "vm2 is reachable before the restore")
    fleet.inventory_path.write_text(fleet.run_overlayctl("export").output)

    if not IS_CONTROL:
        fleet.stop_controller()
    fleet.etcd.kill()
    fleet.etcd.wait()
    shutil.rmtree(fleet.directory / "etcd")
    run_etcdctl("snapshot", "restore", backup_path, "--data-dir", fleet.directory / "etcd")
    fleet.start_etcd()
    if not IS_CONTROL:
        fleet.start_controller()
    wait_until(lambda: fleet.run_overlayctl("status", check=False).returncode == 0, "etcd answers")
    time.sleep(8)  # Exceeds the 5 s lease of the backup's presence keys.
    wait_until(lambda: not fleet.get_status()["absent_hosts"], "h3 has rejoined")
    poll_until(lambda: fleet.get_status()["is_inventory_stale"], 20)
    status = fleet.get_status()
    if status["is_inventory_stale"]:
        fleet.run_overlayctl("apply", fleet.inventory_path, "--wait", "--skip-absent")
    time.sleep(2)
    is_listed = '"vm2"' in fleet.run_overlayctl("export").output
    result = measure_stream()
    return result["lost"] > 0 or not is_listed, (
        f"status asked for the current inventory: {status['is_inventory_stale']}; vm2 is in the "
        f"inventory: {is_listed}; {result['lost']} of {result['sent']} frames to vm2 were lost")


run_scenario(test_restore, OperatorFleet)
