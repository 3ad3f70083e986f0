#!/usr/bin/env python3
"""`export` after a restore must wait for a running host that first tries a dead replica.

The control plane is down for 8 s, and the machines of two of three replicas stay dead. The other
replica starts just after h1 has tried it. With --control, those two refuse connections.
"""
import socket
import subprocess
import time

from control_setup import ControlFleet, format_host, format_network
from harness import poll_until, run_scenario, wait_until


def test_export(fleet, is_control):
    fleet.controller_count = 3
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_network("red", 100))
    fleet.start_host("h1", 1)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    fleet.add_vm("vm1", "red", "h1", 1, "--wait")
    fleet.kill_controllers()
    if not is_control:
        fleet.underlay.set_rules("ip daddr 127.0.2.1 tcp dport { 7401, 7402 } drop")
    fleet.destroy_etcd()
    fleet.restore_backup()
    time.sleep(8)
    with socket.create_server(("127.0.2.1", 7400)) as listener:
        listener.settimeout(20)
        listener.accept()[0].close()
    fleet.launch_controller(0)
    wait_until(fleet.get_status, "a controller answers")
    export = subprocess.run(fleet.get_ctl_command("export", replicas=[0]), stdout=subprocess.PIPE,
                            text=True, timeout=30)
    has_vm = "vm1" in export.stdout
    has_rejoined = bool(poll_until(lambda: fleet.get_status().get("is_inventory_stale"), 8))
    return export.returncode == 0 and not has_vm, (
        f"export exited {export.returncode}, and lists vm1: {has_vm}; h1 has revealed the restore "
        f"since: {has_rejoined}")


run_scenario(test_export, ControlFleet)
