#!/usr/bin/env python3
"""After a snapshot restore, an `apply` without changes must not take a withdrawn step.

h2 is absent at a rollback to `expanded`, which the snapshot lacks. Only h2 rejoins, and the
operator applies the last export, as in step 4 of the runbook. With --control, it adds a host.
"""
import time

from control_fleet import SetupError, format_host, run_test, wait_until

INVENTORY = format_host("h1", 1) + format_host("h2", 2)


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_inventory(INVENTORY)
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_ctl("wait")
    fleet.kill_host("h2")
    fleet.run_ctl("stage", "switched", "--all", "--accept-mtu-reduction")
    wait_until(lambda: fleet.get_host_stage("h1") == "switched", description="h1 is switched")
    fleet.save_backup()
    fleet.run_ctl("rollback", "expanded")
    wait_until(lambda: fleet.get_host_stage("h1") == "expanded", description="h1 has rolled back")
    fleet.kill_controllers()
    fleet.kill_host("h1")
    fleet.destroy_etcd()
    fleet.restore_backup()
    fleet.start_controllers()
    wait_until(fleet.get_status, description="a controller answers")
    fleet.start_host("h2", 2)
    wait_until(lambda: fleet.get_host_status("h2").get("is_live"), description="h2 is live")
    time.sleep(6)
    if fleet.get_host_stage("h2") not in ("legacy", "expanded"):
        raise SetupError("h2 is not below stage switched before the apply")
    fleet.apply_inventory(INVENTORY + (format_host("h3", 3) if is_control else ""))
    has_switched = wait_until(lambda: fleet.get_host_stage("h2") == "switched", timeout=6)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_test(test_restore)
