#!/usr/bin/env python3
"""A restored store must not keep a restarted host from forwarding (BK2, RS3).

h3 is removed before the backup, and added again after it. etcd is restored, the controllers restart
and h3 reboots before another host has rejoined. With --control, h3 is new after the
backup instead.
"""
import shutil
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until

COMMON_ENTRIES = (
    format_host("h1", 1)
    + format_host("h2", 2)
    + format_network("shop", 100)
    + format_vm("vm1", "shop", "h1", 1)
)


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(COMMON_ENTRIES + ("" if is_control else format_host("h3", 3)))
    fleet.apply_text(COMMON_ENTRIES)
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    fleet.apply_text(COMMON_ENTRIES + format_host("h3", 3) + format_vm("vm3", "shop", "h3", 3))
    fleet.start_host("h3", 3)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    source, destination = Guest("vm1", 1), Guest("vm3", 3)
    if count_delivered_frames(source, destination) != 50:
        raise SetupError("frames were lost before the restore")

    fleet.kill_controllers()
    fleet.get_host("h3").kill_daemon()
    fleet.destroy_etcd()
    fleet.restore_backup()
    # Makes deterministic an order that the hosts' reconnect backoff of up to 2 s also gives.
    fleet.disconnect_hosts("h1", "h2")
    fleet.launch_controllers()
    fleet.run_overlayctl("status", is_quiet=True)
    # A reboot empties the runtime directory.
    shutil.rmtree(fleet.directory / "h3" / "run")
    fleet.start_host("h3", 3)
    time.sleep(1)
    fleet.disconnect_hosts()
    wait_until(lambda: fleet.get_status()["is_inventory_stale"], "the restore shows")
    time.sleep(8)
    delivered_count = count_delivered_frames(source, destination)
    print(*fleet.get_host("h3").read_log().splitlines()[-6:], sep="\n")
    return (
        delivered_count != 50,
        f"{delivered_count} of 50 frames reached h3, 8 s after the restore was detected",
    )


run_scenario(test_restore, ControlFleet)
