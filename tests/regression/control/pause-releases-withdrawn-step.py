#!/usr/bin/env python3
"""After a snapshot restore, a command that raises no target must not raise a host's stage (B6).

h2 is absent from stage `legacy` on. The snapshot has the target `switched` for it, and lacks the
rollback to `expanded` that h1 has confirmed. Only h2 rejoins. The operator runs `rollout pause`,
or with --stage `stage legacy --hosts h1`. With --control, the operator runs no command.
"""
import sys
import time

from control_fleet import SetupError, format_host, run_test, wait_until


def test_restore(fleet, is_control):
    uses_stage_command = "--stage" in sys.argv
    fleet.start_control_plane()
    fleet.apply_inventory(format_host("h1", 1) + format_host("h2", 2))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_ctl("wait")
    fleet.kill_host("h2")
    if uses_stage_command:
        fleet.run_ctl("stage", "switched", "--all")
    else:
        fleet.run_ctl("rollout", "start", "--canary", "2", "--bake", "1h", "--skip-preflight",
                      "--max-lost-hosts", "2")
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
    time.sleep(7)
    if fleet.get_host_stage("h2") == "switched":
        raise SetupError("h2 is at stage switched before the command")
    fleet.run_ctl("status")
    fleet.run_ctl("export", check=False)
    if not is_control and uses_stage_command:
        fleet.run_ctl("stage", "legacy", "--hosts", "h1", check=False)
    elif not is_control:
        fleet.run_ctl("rollout", "pause", check=False)
    has_switched = wait_until(lambda: fleet.get_host_stage("h2") == "switched", timeout=6)
    return has_switched, f"h2 was assigned stage switched: {has_switched}"


run_test(test_restore)
