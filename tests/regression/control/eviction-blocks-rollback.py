#!/usr/bin/env python3
"""An eviction after a snapshot restore that lost nothing must not block `rollback`.

h3 and h4 are absent with the target `switched`. etcd is restored from a current snapshot, and
h4 is evicted. With --control, no host is evicted.
"""
import time

from control_setup import ControlFleet, format_host
from harness import run_scenario


def test_eviction(fleet, is_control):
    fleet.has_controller_state = True
    fleet.start_control_plane()
    fleet.apply_text("".join(format_host(f"h{number}", number) for number in range(1, 5)))
    for number in range(1, 5):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("stage", "expanded", "--all", "--wait")
    fleet.get_host("h3").kill_daemon()
    fleet.get_host("h4").kill_daemon()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait", "--skip-absent")
    fleet.kill_controllers()
    fleet.save_backup()
    fleet.destroy_etcd()
    fleet.restore_backup()
    fleet.launch_controllers()
    time.sleep(8)
    if not is_control:
        fleet.run_overlayctl("evict", "h4")
    time.sleep(6)
    status = fleet.run_overlayctl("rollback", "expanded", "--force", check=False).returncode
    return status != 0, f"rollback --force exited {status}"


run_scenario(test_eviction, ControlFleet)
