#!/usr/bin/env python3
"""A host that missed a lost command must not take the step that it withdrew.

h2 is absent while its target is lowered to its stage. etcd is restored from before that, and h2
rejoins 0.5 s before h1, which can reveal the restore. With --absent, h1 does not rejoin. With
--control, it rejoins first.
"""
import sys
import time

from control_fleet import format_host, run_test, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_inventory(format_host("h1", 1) + format_host("h2", 2))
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
    for number in (1, 2) if is_control else (2,) if "--absent" in sys.argv else (2, 1):
        fleet.start_host(f"h{number}", number)
        time.sleep(0.5)
    has_switched = wait_until(lambda: "assigned stage switched" in fleet.read_log("h2"),
                              timeout=30 if "--absent" in sys.argv else 6)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_test(test_restore)
