#!/usr/bin/env python3
"""A restore must not silently undo a rule that was set during a partition (BK1, BK2).

h1 has both VMs of `shop`. Only h8, which is no witness of h1, reaches the controllers while
`default = "deny"` is set. The control plane is restored from an earlier snapshot and keeps its
state directories. Then every host rejoins. With --control, the connected host is the witness h6.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import run_scenario, wait_until

NUMBERS = range(1, 9)


def format_inventory(settings=""):
    return ("".join(format_host(f"h{number}", number) for number in NUMBERS) +
            format_network("shop", 100, settings) +
            format_vm("vm1", "shop", "h1", 1) + format_vm("vm2", "shop", "h1", 2))


def test_restore(fleet, is_control):
    fleet.has_controller_state = True
    fleet.start_control_plane()
    fleet.apply_text(format_inventory())
    for number in NUMBERS:
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait", "--connected")
    fleet.save_backup()
    connected_number = 6 if is_control else 8
    absent_names = [f"h{number}" for number in NUMBERS if number != connected_number]
    fleet.disconnect_hosts(*absent_names)
    wait_until(
        lambda: fleet.get_status().get("absent_hosts") == absent_names, f"{absent_names} are absent"
    )
    fleet.apply_text(format_inventory('default = "deny"'), "--wait", "--skip-absent")
    time.sleep(2)
    fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.restore_backup()
    fleet.disconnect_hosts()
    fleet.launch_controllers()
    wait_until(lambda: fleet.get_status().get("absent_hosts") == [], "all have joined")
    time.sleep(6)
    fleet.run_overlayctl("status")
    export = fleet.run_overlayctl("export", check=False, is_quiet=True)
    has_rule = 'default = "deny"' in export.stdout
    frame_count = count_delivered_frames(Guest("vm1", 1), Guest("vm2", 2))
    return export.returncode == 0 and not has_rule, (
        f"export exited {export.returncode}, and has the rule: {has_rule}; "
        f"{frame_count} of 50 denied frames were delivered")


run_scenario(test_restore, ControlFleet)
