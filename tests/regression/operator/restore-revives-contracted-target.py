#!/usr/bin/env python3
"""A restore keeps the snapshot's target `contracted` for a fleet that has been rolled
back and handed back since. The next rollout to `switched` then takes the fleet on to `contracted`,
without a wave, a bake time or a gate.

The operator stops overlayd after the hand-back, as docs/adoption.md permits, and restores with a
current export. `status` says that stages are being read back. With --control, overlayd keeps
running.
"""

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        LinuxGuest(host)
    fleet.join_hosts()
    fleet.adopt_in_one_wave("contracted")
    fleet.save_backup()
    fleet.run_overlayctl("rollback", "--hand-back")
    for host in [] if is_control else hosts:
        host.stop_daemon()
    text = fleet.run_overlayctl("export").stdout

    fleet.restore_etcd()
    print(fleet.run_overlayctl("status").stdout)
    fleet.apply_text(text, "--wait", "--skip-absent")
    for host in [] if is_control else hosts:
        host.start_daemon()
    target = fleet.get_status()["highest_target"]
    result = fleet.run_overlayctl("rollout", "start", "--canary=2", "--bake=24h", check=False)
    print(result.output)
    has_contracted = poll_until(lambda: fleet.get_status()["stage"] == "contracted", 25)
    print(fleet.run_overlayctl("status").stdout)
    return has_contracted, (f"after the restore the target was {target}; a rollout to switched "
                            f"took the fleet to {fleet.get_status()['highest_stage']}")


run_scenario(run_test, JoinedFleet)
