#!/usr/bin/env python3
"""A recovery during the controllers' upgrade must keep the hosts' stages (B4, BK4, ST7).

Replica 0 runs release 0.3.0 (RELEASE_0_3_0) and replica 1 this one. etcd is lost without a backup,
and `apply` reaches replica 0, the first in the list. With --control, both replicas run 0.3.0.
"""
import os
import time
from pathlib import Path

import control_fleet
from control_fleet import (Guest, SetupError, count_delivered_frames, format_host, format_network,
                           format_vm, run_test, wait_until)


def start_previous_controller(fleet, index):
    current_directory = control_fleet.BIN_DIRECTORY
    control_fleet.BIN_DIRECTORY = Path(os.environ["RELEASE_0_3_0"]).resolve()
    fleet.start_controller(index)
    control_fleet.BIN_DIRECTORY = current_directory


def test_recovery(fleet, is_control):
    fleet.start_etcd()
    start_previous_controller(fleet, 0)
    if is_control:
        start_previous_controller(fleet, 1)
    else:
        fleet.start_controller(1)
    text = (format_host("h1", 1) + format_host("h2", 2) + format_network("red", 100)
            + format_vm("vm1", "red", "h1", 1) + format_vm("vm2", "red", "h2", 2))
    fleet.apply_inventory(text)
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_ctl("stage", "contracted", "--all", "--wait", "--accept-mtu-reduction")
    fleet.set_filter_rules("udp dport 4789 drop")
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("vm2 is unreachable before the recovery")

    fleet.destroy_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"),
               description="status reports the restore")
    time.sleep(3)
    fleet.apply_inventory(text, "--wait", "--skip-absent")
    wait_until(lambda: fleet.get_status()["connected_host_count"] == 2,
               description="both hosts have rejoined")
    time.sleep(2)
    stages = [fleet.get_host_stage(name) for name in ("h1", "h2")]
    delivered_count = count_delivered_frames(source, destination)
    return stages != ["contracted"] * 2 or delivered_count != 50, (
        f"the hosts went from contracted to {stages}; {delivered_count} of 50 frames arrived")


run_test(test_recovery)
