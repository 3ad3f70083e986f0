#!/usr/bin/env python3
"""Recovery from an empty etcd must keep each host's confirmed stage (B4, BK2, BK4, ST2, DG1).

Two hosts reach `contracted`, and ten hosts are added afterwards. With --control, all 12 hosts
are added before the stage change.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, poll_until, run_scenario, wait_until

FIRST_HOSTS = {"west-1": 1, "west-2": 2}
ADDED_HOSTS = {f"east-{index}": 2 + index for index in range(1, 11)}


def add_hosts(fleet):
    for name, number in ADDED_HOSTS.items():
        fleet.run_overlayctl("host", "add", name, "--address", f"127.0.1.{number}")
        fleet.start_host(name, number)


def test_recovery(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(name, number) for name, number in FIRST_HOSTS.items()) +
        format_network("shop", 100) + format_vm("vm1", "shop", "west-1", 1) +
        format_vm("vm2", "shop", "west-2", 2))
    for name, number in FIRST_HOSTS.items():
        fleet.start_host(name, number)
    if is_control:
        add_hosts(fleet)
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", timeout=30)
    if not is_control:
        add_hosts(fleet)
    fleet.run_overlayctl("wait", timeout=30)
    current_inventory = fleet.export_inventory()
    # A contracted pair does not need VXLAN, and `rollback` would keep both hosts at `switched`.
    fleet.underlay.set_rules("ip daddr 127.0.1.2 udp dport 4789 drop")
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames were lost before the recovery")

    fleet.destroy_etcd()
    fleet.start_etcd()
    poll_until(lambda: fleet.get_status().get("is_inventory_stale"), 10)
    fleet.apply_text(current_inventory)
    wait_until(
        lambda: fleet.get_status().get("connected_host_count") == len(fleet.hosts),
        "every host has rejoined",
    )
    if fleet.get_status().get("is_inventory_stale"):
        fleet.apply_text(current_inventory)
    time.sleep(8)
    fleet.run_overlayctl("status", "--hosts")
    stages = {host.name: fleet.get_host_stage(host.name) for host in fleet.hosts}
    lowered = {name: stage for name, stage in stages.items() if stage != "contracted"}
    delivered_count = count_delivered_frames(source, destination, timeout=8)
    return (bool(lowered) or delivered_count != 50,
            f"after the recovery {len(lowered)} of 12 hosts left their confirmed stage contracted "
            f"(west-2: {stages['west-2']}), and {delivered_count} of 50 frames were delivered")


run_scenario(test_recovery, ControlFleet)
