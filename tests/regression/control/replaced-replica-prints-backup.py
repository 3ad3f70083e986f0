#!/usr/bin/env python3
"""A restore that one replica has recognized must hold for every replica (BK1, B6).

etcd is restored from a copy of its data directory. Replica 0 keeps its state directory, and
replica 1 is a replacement with an empty one. The copy has the target `switched` for h2, and lacks
a rollback and a VM that the absent h1 has confirmed. With --control, both keep their directories.
"""
import shutil
import signal
import time

from control_setup import ControlFleet, format_host, format_network
from harness import SetupError, poll_until, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.has_controller_state = True
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2) + format_network("red", 100))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    fleet.get_host("h2").kill_daemon()
    fleet.run_overlayctl("stage", "switched", "--all")
    wait_until(lambda: fleet.get_host_stage("h1") == "switched", "h1 is switched")
    fleet.etcd.send_signal(signal.SIGSTOP)
    shutil.copytree(fleet.directory / "etcd", fleet.directory / "etcd-copy")
    fleet.etcd.send_signal(signal.SIGCONT)
    fleet.run_overlayctl("rollback", "expanded", "--force")
    wait_until(lambda: fleet.get_host_stage("h1") == "expanded", "h1 has rolled back")
    fleet.add_vm("vm1", "red", "h1", 1, "--wait")
    time.sleep(1)
    fleet.kill_controllers()
    fleet.get_host("h1").kill_daemon()
    fleet.destroy_etcd()
    (fleet.directory / "etcd-copy").rename(fleet.directory / "etcd")
    if not is_control:
        shutil.rmtree(fleet.directory / "controller-1")
    fleet.start_etcd()
    fleet.launch_controllers()
    wait_until(fleet.get_status, "a controller answers")
    fleet.start_host("h2", 2, replicas=[0])
    wait_until(lambda: fleet.get_host("h2").get_status().get("is_live"), "h2 is live")
    has_switched = poll_until(lambda: fleet.get_host_stage("h2") == "switched", 8)
    if "restored from a backup" not in fleet.read_log("controller"):
        raise SetupError("replica 0 has not recognized the restore")
    statuses = [
        fleet.run_overlayctl("export", check=False, is_quiet=True, replicas=[index]).returncode
        for index in (0, 1)
    ]
    return has_switched or 0 in statuses, (
        f"export exited {statuses} on replicas 0 and 1; h2 was assigned switched: {has_switched}")


run_scenario(test_restore, ControlFleet)
