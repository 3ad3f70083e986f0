#!/usr/bin/env python3
"""A restore must not revive a completed rollout and roll the fleet back (B4, BK2).

The snapshot is taken during the bake time of the last wave, with `--on-failure rollback`. The
rollout completes. etcd and the controllers then fail, and the hosts reach the new controllers
19 s after their start. With --control, the snapshot is taken after the completion.
"""
import time

from control_setup import ControlFleet, format_host
from harness import poll_until, run_scenario, wait_until

HOST_NAMES = ("h1", "h2", "h3")


def test_restore(fleet, is_control):
    def get_stages():
        return [fleet.get_host_stage(name) for name in HOST_NAMES]

    fleet.start_control_plane()
    fleet.apply_text("".join(format_host(f"h{number}", number) for number in (1, 2, 3)))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait", "--connected")
    fleet.run_overlayctl(
        "rollout", "start", "--canary", "3", "--bake", "25s", "--on-failure", "rollback"
    )
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    wait_until(
        lambda: "completed" in fleet.run_overlayctl("status", is_quiet=True).stdout,
        "the rollout has completed", 40,
    )
    if is_control:
        fleet.save_backup()
    fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.disconnect_hosts(*HOST_NAMES)
    fleet.restore_backup()
    fleet.launch_controllers()
    time.sleep(19)  # The 5 s lease of the backup's presence keys, and the gate's 10 s.
    fleet.disconnect_hosts()
    fleet.run_overlayctl("wait", "--connected")
    poll_until(lambda: get_stages() == ["legacy"] * 3, 10)
    fleet.run_overlayctl("status")
    stages = get_stages()
    return stages != ["switched"] * 3, f"stages after the restore: {stages}"


run_scenario(test_restore, ControlFleet)
