#!/usr/bin/env python3
"""A recovery must keep the armed move of hosts that rejoined before it began (BK1, MV2).

The backup has vm1's armed move from h1 to h3. Only h4 has the one later change, and it rejoins
last. If `apply` is refused, it is repeated with --force, as its error message says.
With --control, h4 rejoins first.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until

RED_HOSTS = ("h1", "h2", "h3")


def wait_until_absent(fleet, names):
    wait_until(
        lambda: sorted(fleet.get_status().get("absent_hosts", [])) == list(names),
        f"exactly {names} are absent",
    )


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3, 4))
        + format_network("red", 100) + format_network("blue", 200)
        + format_vm("vm1", "red", "h1", 1) + format_vm("vm2", "red", "h2", 2))
    for number in (1, 2, 3, 4):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    guest, peer = Guest("vm1", 1), Guest("vm2", 2)
    # All hosts share one network namespace, so the new device needs another name.
    fleet.run_overlayctl("vm", "move", "vm1", "h3", "--interface", "vm1-new", "--wait")
    fleet.save_backup()
    # In a larger fleet, hosts that are no witnesses of h4 miss the change without a fault.
    fleet.disconnect_hosts(*RED_HOSTS)
    wait_until_absent(fleet, RED_HOSTS)
    fleet.add_vm("vm4", "blue", "h4", 4, "--wait")
    current_inventory = fleet.export_inventory()

    fleet.kill_controllers()
    fleet.destroy_etcd()
    late_hosts = RED_HOSTS if is_control else ("h4",)
    fleet.disconnect_hosts(*late_hosts)
    fleet.restore_backup()
    fleet.launch_controllers()
    time.sleep(7)  # Exceeds the 5 s lease of the backup's presence keys.
    wait_until_absent(fleet, late_hosts)
    fleet.disconnect_hosts()
    wait_until_absent(fleet, ())
    if not fleet.get_status()["is_inventory_stale"] or count_delivered_frames(peer, guest) != 50:
        raise SetupError("the inventory is not stale, or vm1 is unreachable before the apply")
    result = fleet.apply_text(current_inventory, "--wait", check=False, timeout=5)
    if result.returncode != 0:
        fleet.apply_text(current_inventory, "--wait", "--force", timeout=5)
    time.sleep(1)
    delivered_count = count_delivered_frames(peer, guest)
    return result.returncode != 0 or delivered_count != 50, (
        f"apply exited {result.returncode} with every host connected; {delivered_count} of 50 "
        "frames reached the guest on h1")


run_scenario(test_restore, ControlFleet)
