#!/usr/bin/env python3
"""Hosts must leave a hung replica after 2 to 5 s and join a healthy one (RS9, CT2, ST12).

Replica 1 hangs, and replica 0 is down for 50 s during a rollout. With --control, replica 1 is
killed instead of hung.
"""
import signal
import time

from control_setup import ControlFleet, format_host
from harness import poll_until, run_scenario, wait_until

HOST_COUNT = 4
OUTAGE_SECONDS = 50


def test_rejoin(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in range(1, HOST_COUNT + 1)))
    for number in range(1, HOST_COUNT + 1):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    fleet.run_overlayctl(
        "rollout", "start", "--canary", 2, "--bake", "1h", "--on-failure", "rollback"
    )
    time.sleep(2)
    fleet.controllers[1].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
    fleet.controllers[0].kill()
    time.sleep(OUTAGE_SECONDS)
    fleet.launch_controller(0)
    fleet.controller_count = 1
    wait_until(fleet.get_status, "the restarted replica answers")
    start_time = time.monotonic()
    poll_until(lambda: fleet.get_status()["connected_host_count"] == HOST_COUNT, 40)
    rejoin_seconds = time.monotonic() - start_time
    rollout = fleet.get_status()["rollout"]
    return (rollout["state"] != "running" or rejoin_seconds > 10,
            f"the hosts joined the healthy replica after {rejoin_seconds:.1f} s; the rollout is "
            f"{rollout['state']}; reason: '{rollout['reason']}'")


run_scenario(test_rejoin, ControlFleet)
