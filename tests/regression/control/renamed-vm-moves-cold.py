#!/usr/bin/env python3
"""An `apply` that renames a VM and changes its host must start a live move.

The guest keeps running on its old host. With --control, the VM keeps its name.
"""

from control_fleet import (Guest, count_delivered_frames, format_host, format_network, format_vm,
                           run_test)


def test_apply(fleet, is_control):
    common_entries = (format_host("h1", 1) + format_host("h2", 2) + format_network("shop", 100) +
                      format_vm("vm2", "shop", "h2", 2))
    fleet.start_control_plane()
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.apply_inventory(common_entries + format_vm("vm1", "shop", "h1", 1), "--wait")
    mover, client = Guest("vm1", 1), Guest("vm2", 2)
    # The hosts share a network namespace, so the new port needs another interface name.
    moved_entry = format_vm("web", "shop", "h2", 1)
    if is_control:
        moved_entry = moved_entry.replace('name = "web"', 'name = "vm1"')
    output = fleet.apply_inventory(common_entries + moved_entry, "--wait").stdout
    old_count = count_delivered_frames(client, mover)
    arrived = Guest("web", 1)
    count_delivered_frames(arrived, client, frame_count=1)
    fleet.run_ctl("wait", "--moves")
    new_count = count_delivered_frames(client, arrived)
    return ((old_count, new_count) != (50, 50) or "started moving" not in output,
            f"of 50 frames each, {old_count} arrived before the migration and {new_count} after it")


run_test(test_apply)
