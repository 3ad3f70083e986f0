#!/usr/bin/env python3
"""After a snapshot restore, a command that raises no target must not raise a host's stage (B6).

h2 is absent from stage `legacy` on. The snapshot has the target `switched` for it, and lacks the
rollback to `expanded` that h1 has confirmed. Only h2 rejoins. The operator runs `rollout pause`,
or with --stage `stage legacy --hosts h1`. With --control, the operator runs no command.
"""
import sys
import time

from control_setup import ControlFleet, format_host
from harness import SetupError, poll_until, run_scenario, wait_until


def test_restore(fleet, is_control):
    uses_stage_command = "--stage" in sys.argv
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    fleet.get_host("h2").kill_daemon()
    if uses_stage_command:
        fleet.run_overlayctl("stage", "switched", "--all")
    else:
        fleet.run_overlayctl(
            "rollout", "start", "--canary", "2", "--bake", "1h", "--skip-preflight",
            "--max-lost-hosts", "2",
        )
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
    time.sleep(7)
    if fleet.get_host_stage("h2") == "switched":
        raise SetupError("h2 is at stage switched before the command")
    fleet.run_overlayctl("status")
    fleet.run_overlayctl("export", check=False)
    if not is_control and uses_stage_command:
        fleet.run_overlayctl("stage", "legacy", "--hosts", "h1", check=False)
    elif not is_control:
        fleet.run_overlayctl("rollout", "pause", check=False)
    has_switched = poll_until(lambda: fleet.get_host_stage("h2") == "switched", 6)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_scenario(test_restore, ControlFleet)
