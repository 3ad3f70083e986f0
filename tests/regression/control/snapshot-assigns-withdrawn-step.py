#!/usr/bin/env python3
"""A host that is one stage below the snapshot's target must not take a withdrawn step.

h2 is at `expanded`, and absent while its target is raised to `switched` and lowered again. The
snapshot is from between these commands, and only h2 rejoins. With --control, etcd stays intact.
"""
from control_fleet import format_host, run_test, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_inventory(format_host("h1", 1) + format_host("h2", 2))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_ctl("stage", "expanded", "--all", "--wait")
    fleet.kill_host("h2")
    fleet.run_ctl("stage", "switched", "--all", "--accept-mtu-reduction")
    wait_until(lambda: fleet.get_host_stage("h1") == "switched", description="h1 is switched")
    fleet.save_backup()
    fleet.run_ctl("rollback", "expanded", "--force")
    wait_until(lambda: fleet.get_host_stage("h1") == "expanded", description="h1 has rolled back")
    fleet.kill_controllers()
    fleet.kill_host("h1")
    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
    fleet.start_controllers()
    wait_until(fleet.get_status, description="a controller answers")
    fleet.start_host("h2", 2)
    wait_until(lambda: fleet.get_host_status("h2").get("is_live"), description="h2 is live")
    has_switched = wait_until(lambda: fleet.get_host_stage("h2") == "switched", timeout=8)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_test(test_restore)
