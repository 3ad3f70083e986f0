#!/usr/bin/env python3
"""A live move to an absent host needs --force, and --wait never skips that host (MV6, MV3, CL6).

One `apply` adds host h2, which has never run overlayd, and moves a VM to it. With --control, an
earlier `apply` adds the host.
"""

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario


def test_apply(fleet, is_control):
    common_entries = format_host("h1", 1) + format_network("shop", 100)
    fleet.start_control_plane()
    fleet.apply_text(
        common_entries
        + (format_host("h2", 2) if is_control else "")
        + format_vm("vm1", "shop", "h1", 1)
    )
    fleet.start_host("h1", 1)
    fleet.run_overlayctl("vm", "set-tags", "vm1", "--wait")
    result = fleet.apply_text(
        common_entries + format_host("h2", 2) + format_vm("vm1", "shop", "h2", 1),
        "--wait", "--skip-absent", check=False, timeout=4)
    return (result.returncode == 0,
            f"apply --wait --skip-absent without --force exited {result.returncode} for a live "
            f"move to a host that has never connected; moving: {fleet.get_status()['moving_vms']}")


run_scenario(test_apply, ControlFleet)
