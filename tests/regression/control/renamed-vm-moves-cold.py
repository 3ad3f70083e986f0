#!/usr/bin/env python3
"""An `apply` that gives a VM's MAC to another name on another host must say that it is no move.

The removed VM must lose its network. With --control, one `apply` renames the VM and the next
changes its host, which must be a live move.
"""

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import run_scenario

NOTICE = "gave another host, without a live move, 1 MAC (from VM vm1 to VM web)"


def test_apply(fleet, is_control):
    common_entries = (format_host("h1", 1) + format_host("h2", 2) + format_network("shop", 100) +
                      format_vm("vm2", "shop", "h2", 2))
    fleet.start_control_plane()
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    old_entry = format_vm("vm1", "shop", "h1", 1)
    fleet.apply_text(common_entries + old_entry, "--wait")
    old_guest, client = Guest("vm1", 1), Guest("vm2", 2)
    if is_control:
        fleet.apply_text(
            common_entries + old_entry.replace('name = "vm1"', 'name = "web"'), "--wait")
    # The hosts share a network namespace, so the new port needs another interface name.
    inventory = common_entries + format_vm("web", "shop", "h2", 1)
    notice_count = sum(NOTICE in fleet.apply_text(inventory, option).stdout
                       for option in ("--dry-run", "--wait"))
    old_count = count_delivered_frames(client, old_guest)
    new_guest = Guest("web", 1)
    count_delivered_frames(new_guest, client, frame_count=1)
    fleet.run_overlayctl("wait", "--moves")
    new_count = count_delivered_frames(client, new_guest)
    return ((notice_count, old_count, new_count) != ((0, 50, 50) if is_control else (2, 0, 50)),
            f"{notice_count} notices; of 50 frames each, the old guest got {old_count} and the "
            f"new one {new_count}")


run_scenario(test_apply, ControlFleet)
