#!/usr/bin/env python3
"""An `apply` that lowers no VM's usable MTU must not be refused (CL9).

One file removes the only VM of the unmanaged h3, and lowers that host's `underlay_mtu`. With
--control, two files make these changes.
"""
from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario


def format_inventory(underlay_mtu):
    return (format_host("h1", 1) + format_host("h2", 2) +
            format_host("h3", 3, f"managed = false\nunderlay_mtu = {underlay_mtu}") +
            format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
            format_vm("vm2", "shop", "h2", 2))


def test_apply(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_inventory(1600) + format_vm("vm3", "shop", "h3", 3))
    if is_control:
        fleet.apply_text(format_inventory(1600))
    status = fleet.apply_text(format_inventory(1400), check=False).returncode
    return status != 0, f"apply exited {status}, expected 0"


run_scenario(test_apply, ControlFleet)
