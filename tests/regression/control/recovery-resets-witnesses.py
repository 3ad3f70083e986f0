#!/usr/bin/env python3
"""After a recovery from an empty etcd, witnesses must still object to outdated tables (BK5, RS4).

h3 is powered off while its VM gets a tag that a rule denies. etcd is
lost and recovered with `apply`. Then h3 boots and reaches its witnesses, but no controller. With
--control, etcd is not lost.
"""
import shutil
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import run_scenario, wait_until


def test_recovery(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3)) +
        format_network("shop", 100, 'rules = [{ source_tag = 66, action = "deny" }]') +
        format_vm("vm1", "shop", "h1", 1) + format_vm("vm3", "shop", "h3", 3, "tags = [1]"))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    fleet.get_host("h3").kill_daemon()
    shutil.rmtree(fleet.directory / "h3" / "run")
    fleet.run_overlayctl("vm", "set-tags", "vm3", 66, "--wait", "--skip-absent")
    current_inventory = fleet.export_inventory()

    if not is_control:
        fleet.destroy_etcd()
        fleet.start_etcd()
        wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the loss")
    fleet.apply_text(current_inventory)
    wait_until(
        lambda: fleet.get_status().get("connected_host_count") == 2, "h1 and h2 have rejoined"
    )
    fleet.run_overlayctl("wait", "--connected")
    fleet.disconnect_hosts("h3")
    fleet.start_host("h3", 3)
    time.sleep(4)
    status = fleet.get_host("h3").get_status()
    if not status["is_live"]:
        return False, f"h3 does not forward: {status['error']}"
    delivered_count = count_delivered_frames(Guest("vm3", 3), Guest("vm1", 1), timeout=4)
    return True, (f"both current witnesses confirmed h3's outdated revision "
                  f"{status['applied_revision']}; {delivered_count} of 50 denied frames were "
                  "delivered")


run_scenario(test_recovery, ControlFleet)
