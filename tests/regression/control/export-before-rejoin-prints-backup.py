#!/usr/bin/env python3
"""An `export` right after a restore must not print the backup as if it were current.

`overlay-adopt sync` makes the same request. The controllers restart with etcd, and the host that
has the lost change joins 0.5 s after the request. With --absent it does not join, and with
--control it joins before. With --copy the backup is a copy of etcd's data directory. With
--controller-state the controllers keep their state directories, as the packaged service does.
"""
import shutil
import signal
import subprocess
import sys
import time

from control_setup import ControlFleet, format_host, format_network
from harness import run_scenario, wait_until


def test_export(fleet, is_control):
    fleet.has_controller_state = "--controller-state" in sys.argv
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_network("red", 100))
    fleet.start_host("h1", 1)
    fleet.run_overlayctl("wait")
    if "--copy" in sys.argv:
        fleet.etcd.send_signal(signal.SIGSTOP)
        shutil.copytree(fleet.directory / "etcd", fleet.directory / "etcd-copy")
        fleet.etcd.send_signal(signal.SIGCONT)
    else:
        fleet.save_backup()
    fleet.add_vm("vm1", "red", "h1", 1, "--wait")
    fleet.kill_controllers()
    fleet.get_host("h1").kill_daemon()
    fleet.destroy_etcd()
    if "--copy" in sys.argv:
        (fleet.directory / "etcd-copy").rename(fleet.directory / "etcd")
        fleet.start_etcd()
    else:
        fleet.restore_backup()
    fleet.launch_controllers()
    wait_until(fleet.get_status, "a controller answers")
    if is_control:
        fleet.start_host("h1", 1)
        wait_until(
            lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore"
        )
    export = subprocess.Popen(fleet.get_ctl_command("export"), stdout=subprocess.PIPE, text=True)
    if not is_control and "--absent" not in sys.argv:
        time.sleep(0.5)
        fleet.start_host("h1", 1)
    has_vm = "vm1" in export.communicate(timeout=30)[0]
    return export.returncode == 0 and not has_vm, (
        f"export exited {export.returncode}, and lists vm1: {has_vm}")


run_scenario(test_export, ControlFleet)
