#!/usr/bin/env python3
"""A rollout that was paused after the backup must not run again after a restore (B6, ST14).

The controllers restart with etcd. With --control, they keep running.
"""
import time

from control_setup import ControlFleet, format_host
from harness import poll_until, run_scenario, wait_until

BAKE_SECONDS = 6
HOST_NAMES = ("h1", "h2", "h3")


def test_restore(fleet, is_control):
    def get_stages():
        return [fleet.get_host_stage(name) for name in HOST_NAMES]

    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(name, number) for number, name in enumerate(HOST_NAMES, 1)))
    for number, name in enumerate(HOST_NAMES, 1):
        fleet.start_host(name, number)
    fleet.run_overlayctl("wait")
    fleet.run_overlayctl("rollout", "start", "--canary-hosts", "h1", "--bake", f"{BAKE_SECONDS}s")
    wait_until(lambda: fleet.get_status()["rollout"]["baked_ms"] > 0, "the canary bakes")
    fleet.save_backup()
    fleet.run_overlayctl("rollout", "pause")
    time.sleep(1)
    paused_stages = get_stages()
    if not is_control:
        fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.restore_backup()
    if not is_control:
        fleet.launch_controllers()
    wait_until(fleet.get_status, "a controller answers")
    poll_until(lambda: get_stages() != paused_stages, 3 * BAKE_SECONDS)
    fleet.run_overlayctl("status", check=False)
    stages = get_stages()
    return stages != paused_stages, (
        f"the stages were {paused_stages} at the pause, and {stages} after the restore")


run_scenario(test_restore, ControlFleet)
