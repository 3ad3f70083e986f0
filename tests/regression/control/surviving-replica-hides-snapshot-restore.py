#!/usr/bin/env python3
"""After a snapshot restore, `export` must not print the backup while a host is absent (BK2).

Replica 1 is cut off from etcd and misses a change. Replica 0, the hosts and etcd
then fail, and etcd is restored from a snapshot. Replica 1 reconnects, and replica 0 restarts.
With --control, replica 1 is restarted too.
"""
import time

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario

INVENTORY = (format_host("h1", 1) + format_host("h2", 2) + format_network("shop", 100) +
             format_network("mail", 200) + format_vm("vm1", "shop", "h1", 1))


def test_restore(fleet, is_control):
    fleet.etcd_arguments = ["--listen-client-urls", "http://0.0.0.0:2379"]
    fleet.start_etcd()
    # Each replica uses its own address of etcd, so that a rule can disconnect one.
    for index in (1, 0):
        fleet.etcd_endpoints = [f"127.0.0.{index + 1}:2379"]
        fleet.launch_controller(index)
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2, replicas=[0])
    fleet.apply_text(INVENTORY, "--wait")
    time.sleep(1)
    fleet.save_backup()
    fleet.underlay.set_rules("ip saddr 127.0.0.2 drop", "ip daddr 127.0.0.2 drop")
    time.sleep(6)
    fleet.add_vm("vm2", "mail", "h2", 2, "--wait", "--skip-absent", replicas=[0])
    for name in ("h1", "h2"):
        fleet.get_host(name).kill_daemon()
    fleet.controllers[0].kill()
    fleet.destroy_etcd()
    fleet.restore_backup()
    if is_control:
        fleet.controllers[1].kill()
        fleet.controllers[1].wait()
        fleet.launch_controller(1)
    fleet.underlay.set_rules()
    fleet.run_overlayctl("status", check=False, is_quiet=True, replicas=[1])
    time.sleep(8)
    fleet.launch_controller(0)
    results = [fleet.run_overlayctl("export", check=False, is_quiet=True, replicas=[index])
               for index in (0, 1)]
    print(*(result.stderr for result in results), sep="", end="")
    outcomes = [(result.returncode, "vm2" in result.stdout) for result in results]
    return (0, False) in outcomes, f"(exit status, lists vm2) of each replica's export: {outcomes}"


run_scenario(test_restore, ControlFleet)
