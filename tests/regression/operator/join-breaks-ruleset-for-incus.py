#!/usr/bin/env python3
"""Joining a host must not make `nft --json list ruleset` unreadable for its Incus.

A refusal that changes nothing counts as a fix. With --control, the host has no Incus and must join.
"""

import json
from pathlib import Path

from harness import SetupError, LinuxGuest, run_scenario, run_shell
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    host, = fleet.create_hosts(1)
    guest = LinuxGuest(host)
    run_shell("mount -t tmpfs tmpfs /var/lib; mkdir /var/lib/incus")
    if not is_control:
        Path("/var/lib/incus/unix.socket").touch()
    result = host.join_fleet(fleet.issue_token(), check=False)
    if result.returncode != 0:
        if is_control or "Upgrade nftables" not in result.stderr:
            raise SetupError(result.stderr)
        has_changed = host.credentials.exists() or bool(fleet.read_inventory().get("host"))
        return has_changed, f"join was refused, and has changed something: {has_changed}"
    host.start_services()
    fleet.wait_for_vm(guest)
    host.take_over()
    try:
        json.loads(host.run_shell("nft --json list ruleset"))
    except ValueError:
        return not is_control, "the host has joined, and nft truncates its JSON"
    return False, "the host has joined, and nft lists its ruleset"


run_scenario(run_test, JoinedFleet)
