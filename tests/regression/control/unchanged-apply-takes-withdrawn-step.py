#!/usr/bin/env python3
"""After a snapshot restore, an `apply` without changes must not take a withdrawn step.

h2 is absent at a rollback to `expanded`, which the snapshot lacks. Only h2 rejoins, and the
operator applies the last export, as in step 4 of the runbook. With --control, it adds a host.
"""
import time

from control_setup import ControlFleet, format_host
from harness import SetupError, poll_until, run_scenario, wait_until

INVENTORY = format_host("h1", 1) + format_host("h2", 2)


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(INVENTORY)
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    fleet.get_host("h2").kill_daemon()
    fleet.run_overlayctl("stage", "switched", "--all", "--accept-mtu-reduction")
    wait_until(lambda: fleet.get_host_stage("h1") == "switched", "h1 is switched")
    fleet.save_backup()
    fleet.run_overlayctl("rollback", "expanded")
    wait_until(lambda: fleet.get_host_stage("h1") == "expanded", "h1 has rolled back")
    fleet.kill_controllers()
    fleet.get_host("h1").kill_daemon()
    fleet.destroy_etcd()
    fleet.restore_backup()
    fleet.launch_controllers()
    wait_until(fleet.get_status, "a controller answers")
    fleet.start_host("h2", 2)
    wait_until(lambda: fleet.get_host("h2").get_status().get("is_live"), "h2 is live")
    time.sleep(6)
    if fleet.get_host_stage("h2") not in ("legacy", "expanded"):
        raise SetupError("h2 is not below stage switched before the apply")
    fleet.apply_text(INVENTORY + (format_host("h3", 3) if is_control else ""))
    has_switched = poll_until(lambda: fleet.get_host_stage("h2") == "switched", 6)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_scenario(test_restore, ControlFleet)
