#!/usr/bin/env python3
"""Recovery from an empty etcd must keep each host's confirmed stage (B4, BK2, BK4, ST2, DG1).

Two hosts reach `contracted`, and ten hosts are added afterwards. With --control, all 12 hosts
are added before the stage change.
"""
import time

from control_fleet import (Guest, count_delivered_frames, format_host, format_network, format_vm,
                           run_test, wait_until, SetupError)

FIRST_HOSTS = {"west-1": 1, "west-2": 2}
ADDED_HOSTS = {f"east-{index}": 2 + index for index in range(1, 11)}


def add_hosts(fleet):
    for name, number in ADDED_HOSTS.items():
        fleet.run_ctl("host", "add", name, "--address", f"127.0.1.{number}")
        fleet.start_host(name, number)


def test_recovery(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_inventory(
        "".join(format_host(name, number) for name, number in FIRST_HOSTS.items()) +
        format_network("shop", 100) + format_vm("vm1", "shop", "west-1", 1) +
        format_vm("vm2", "shop", "west-2", 2))
    for name, number in FIRST_HOSTS.items():
        fleet.start_host(name, number)
    if is_control:
        add_hosts(fleet)
    fleet.run_ctl("stage", "contracted", "--all", "--wait", timeout=30)
    if not is_control:
        add_hosts(fleet)
    fleet.run_ctl("wait", timeout=30)
    current_inventory = fleet.export_inventory()
    # A contracted pair does not need VXLAN, and `rollback` would keep both hosts at `switched`.
    fleet.set_filter_rules("ip daddr 127.0.1.2 udp dport 4789 drop")
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames were lost before the recovery")

    fleet.destroy_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), timeout=10)
    fleet.apply_inventory(current_inventory)
    wait_until(lambda: fleet.get_status().get("connected_host_count") == len(fleet.hosts),
               description="every host has rejoined")
    if fleet.get_status().get("is_inventory_stale"):
        fleet.apply_inventory(current_inventory)
    time.sleep(8)
    fleet.run_ctl("status", "--hosts")
    stages = {name: fleet.get_host_stage(name) for name in fleet.hosts}
    lowered = {name: stage for name, stage in stages.items() if stage != "contracted"}
    delivered_count = count_delivered_frames(source, destination, timeout=8)
    return (bool(lowered) or delivered_count != 50,
            f"after the recovery {len(lowered)} of 12 hosts left their confirmed stage contracted "
            f"(west-2: {stages['west-2']}), and {delivered_count} of 50 frames were delivered")


run_test(test_recovery)
