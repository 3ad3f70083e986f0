#!/usr/bin/env python3
"""One host's full disk makes the hand-back of any other host fail after 60 s, and
`rollback --hand-back` ignores --timeout meanwhile.

The fleet is at `legacy`, and the last host's state directory is full. --control leaves it space.
"""

import time

from harness import LinuxGuest, poll_until, run_scenario, run_shell
from joined_fleet import JoinedFleet

TIMEOUT_S = 20


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        LinuxGuest(host)
    second.state_directory.mkdir()
    run_shell(f"mount -t tmpfs -o size=256k tmpfs {second.state_directory}")
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.run_overlayctl("rollback", "legacy", "--wait")
    if not is_control:
        run_shell(f"dd if=/dev/zero of={second.state_directory}/filler bs=4k || true")

    start_time = time.monotonic()
    command = fleet.start_process(
        "hand-back", fleet.bin_directory / "overlayctl", f"--timeout={TIMEOUT_S}", "rollback",
        "--hand-back", env=fleet.environment)
    poll_until(lambda: command.poll() is not None or "has reached" in fleet.read_log("hand-back"),
               75)
    duration_s = time.monotonic() - start_time
    print(fleet.read_log("hand-back"))
    owner = first.get_owner()
    return owner != "kernel", (f"with --timeout={TIMEOUT_S}, the first wave ended after "
                               f"{duration_s:.0f} s, and {owner} had the healthy h1's traffic")


run_scenario(run_test, JoinedFleet)
