#!/usr/bin/env python3
"""A host that is one stage below the snapshot's target must not take a withdrawn step.

h2 is at `expanded`, and absent while its target is raised to `switched` and lowered again. The
snapshot is from between these commands, and only h2 rejoins. With --control, etcd stays intact.
"""
from control_setup import ControlFleet, format_host
from harness import poll_until, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("stage", "expanded", "--all", "--wait")
    fleet.get_host("h2").kill_daemon()
    fleet.run_overlayctl("stage", "switched", "--all", "--accept-mtu-reduction")
    wait_until(lambda: fleet.get_host_stage("h1") == "switched", "h1 is switched")
    fleet.save_backup()
    fleet.run_overlayctl("rollback", "expanded", "--force")
    wait_until(lambda: fleet.get_host_stage("h1") == "expanded", "h1 has rolled back")
    fleet.kill_controllers()
    fleet.get_host("h1").kill_daemon()
    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
    fleet.launch_controllers()
    wait_until(fleet.get_status, "a controller answers")
    fleet.start_host("h2", 2)
    wait_until(lambda: fleet.get_host("h2").get_status().get("is_live"), "h2 is live")
    has_switched = poll_until(lambda: fleet.get_host_stage("h2") == "switched", 8)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_scenario(test_restore, ControlFleet)
