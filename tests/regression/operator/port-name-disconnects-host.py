#!/usr/bin/env python3
"""AD14, DG1: a bridge port whose name is not valid UTF-8 cuts an adopted host off from all
controllers.

The name is "tap-" and a VM's name, truncated to Linux's 15 bytes in the middle of a character.
--control truncates it before that character.
"""
import os
import time

from adopted_fleet import run_adopt, run_on_host, start_kernel_fleet
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet


def test_port_name(fleet):
    start_kernel_fleet(fleet, 2)
    fleet.get_host(1).start_daemon()
    run_adopt(fleet, 1, "take-over")
    name = os.fsdecode("tap-drucker-ab\u00fcro".encode()[: 14 if IS_CONTROL else 15])
    run_on_host(1, f"ip link add {name} master br7 up type veth peer guest9; ip link set guest9 up")
    time.sleep(3)
    result = fleet.run_overlayctl(
        "stage", "expanded", "--hosts", "h1", "--wait", "--timeout", "20", check=False
    )
    host = next(host for host in fleet.get_status()["hosts"] if host["name"] == "h1")
    join_count = fleet.get_host("h1").read_log().count("joined controller")
    print(result.output)
    return (
        result.returncode != 0 or not host["is_connected"],
        f"h1: is_connected={host['is_connected']}, error={host['error']!r}, {join_count} joins; "
        f"stage --wait exited {result.returncode}",
    )


run_scenario(test_port_name, OperatorFleet)
