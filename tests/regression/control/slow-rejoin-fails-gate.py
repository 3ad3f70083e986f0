#!/usr/bin/env python3
"""Hosts must leave a hung replica after 2 to 5 s and join a healthy one (RS9, CT2, ST12).

Replica 1 hangs, and replica 0 is down for 50 s during a rollout. With --control, replica 1 is
killed instead of hung.
"""
import signal
import time

from control_fleet import format_host, run_test, wait_until

HOST_COUNT = 4
OUTAGE_SECONDS = 50


def test_rejoin(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_inventory(
        "".join(format_host(f"h{number}", number) for number in range(1, HOST_COUNT + 1)))
    for number in range(1, HOST_COUNT + 1):
        fleet.start_host(f"h{number}", number)
    fleet.run_ctl("wait")
    fleet.run_ctl("rollout", "start", "--canary", 2, "--bake", "1h", "--on-failure", "rollback")
    time.sleep(2)
    fleet.controllers[1].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
    fleet.controllers[0].kill()
    time.sleep(OUTAGE_SECONDS)
    fleet.start_controller(0)
    fleet.controller_count = 1
    wait_until(fleet.get_status, description="the restarted replica answers")
    start_time = time.monotonic()
    wait_until(lambda: fleet.get_status()["connected_host_count"] == HOST_COUNT, timeout=40)
    rejoin_seconds = time.monotonic() - start_time
    rollout = fleet.get_status()["rollout"]
    return (rollout["state"] != "running" or rejoin_seconds > 10,
            f"the hosts joined the healthy replica after {rejoin_seconds:.1f} s; the rollout is "
            f"{rollout['state']}; reason: '{rollout['reason']}'")


run_test(test_rejoin)
