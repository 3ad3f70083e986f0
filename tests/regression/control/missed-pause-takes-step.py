#!/usr/bin/env python3
"""A host that missed a lost command must not take the step that it withdrew.

h2 is absent while its target is lowered to its stage. etcd is restored from before that, and h2
rejoins 0.5 s before h1, which can reveal the restore. With --absent, h1 does not rejoin. With
--control, it rejoins first.
"""
import sys
import time

from control_setup import ControlFleet, format_host
from harness import poll_until, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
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
    for number in (1, 2) if is_control else (2,) if "--absent" in sys.argv else (2, 1):
        fleet.start_host(f"h{number}", number)
        time.sleep(0.5)
    has_switched = poll_until(
        lambda: "assigned stage switched" in fleet.get_host("h2").read_log(),
        30 if "--absent" in sys.argv else 6,
    )
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_scenario(test_restore, ControlFleet)
