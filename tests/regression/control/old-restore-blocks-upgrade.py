#!/usr/bin/env python3
"""A restore that 0.3.0 has completed must not block the fleet after the controllers' upgrade.

Under 0.3.0, etcd is restored from a snapshot, every host rejoins and a VM is added. Then h3 dies
and the controllers are upgraded. With --control, etcd is never restored.
"""
import os
import time

from control_fleet import format_host, format_network, run_test


def start_previous_controller(fleet):
    fleet.controllers[0] = fleet.start_process("controller-0", [
        os.environ["RELEASE_0_3_0"] + "/overlay-controller", "--listen", "0.0.0.0:7400",
        "--credentials", fleet.credentials / "controller", f"--etcd={fleet.etcd_endpoints[0]}"])


def test_upgrade(fleet, is_control):
    fleet.has_controller_state = True
    fleet.start_etcd()
    start_previous_controller(fleet)
    hosts = "".join(format_host(f"h{number}", number) for number in (1, 2, 3))
    fleet.apply_inventory(hosts + format_network("red", 100))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_ctl("wait", "--connected")
    # A store in use has far more revisions than the Raft entries that follow a restore.
    for index in range(40):
        fleet.run_etcdctl("put", "/other", index)
    if not is_control:
        fleet.save_backup()
        fleet.kill_controllers()
        fleet.destroy_etcd()
        fleet.restore_backup()
        start_previous_controller(fleet)
        time.sleep(7)
        fleet.run_ctl("wait", "--connected")
    fleet.add_vm("vm1", "red", "h1", 1, "--wait")
    fleet.kill_host("h3")
    fleet.kill_controllers()
    fleet.start_controllers()
    time.sleep(10)
    statuses = [fleet.run_ctl(*command, check=False).returncode
                for command in (["export"], ["network", "add", "blue", "--vni", "200"])]
    return statuses != [0, 0], f"export and network add exited {statuses}"


run_test(test_upgrade)
