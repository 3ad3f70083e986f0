#!/usr/bin/env python3
"""The runbook's `export` and `apply` must not silently erase settings (BK1).

The controllers and hosts are current. The operator's machine still has `overlayctl` 0.2.0.
With --control, it has the current one.
"""
import os
import subprocess

from control_fleet import (Guest, SetupError, count_delivered_frames, format_host, format_mac,
                           format_network, format_vm, run_test)

INVENTORY = (format_host("h1", 1) + format_host("h2", 2) + format_host("h3", 3, "exempt = true") +
             format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
             format_vm("vm2", "shop", "h2", 2,
                       f'rate_limit_mbit = 100\nextra_macs = ["{format_mac(9)}"]'))


def test_export(fleet, is_control):
    def run_operator_ctl(*arguments):
        command = fleet.get_ctl_command(*arguments)
        if not is_control:
            command[0] = os.environ["PREVIOUS_RELEASE"] + "/overlayctl"
        return subprocess.run(command, capture_output=True, text=True, timeout=70)

    fleet.start_control_plane()
    fleet.apply_inventory(INVENTORY)
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_ctl("wait", "--connected")
    source, further_address = Guest("vm1", 1), Guest("vm2", 9)
    if count_delivered_frames(source, further_address) != 50:
        raise SetupError("frames for the further address are lost before the export")
    expected_export = fleet.export_inventory()
    path = fleet.directory / "exported.toml"
    path.write_text(run_operator_ctl("export").stdout)
    result = run_operator_ctl("apply", path, "--wait")
    lost_lines = set(expected_export.splitlines()) - set(fleet.export_inventory().splitlines())
    frame_count = count_delivered_frames(source, further_address)
    return bool(lost_lines), (f"apply exited {result.returncode} and erased {sorted(lost_lines)}; "
                              f"{frame_count} of 50 frames reached the further address")


run_test(test_export)
