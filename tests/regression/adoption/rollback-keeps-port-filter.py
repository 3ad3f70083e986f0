#!/usr/bin/env python3
"""After a rollback to 0.3.0, the table `bridge overlayd` must not block a restarted guest.

The host returns to 0.3.0 by a restart, and then by a handover. With --control, it stays on this
release.
"""

import os
from pathlib import Path

from adoption_fleet import (BIN_DIRECTORY, TapGuest, count_delivered, poll_until, run_scenario,
                            wait_until)

TIMEOUT_S = 10


def check_delivery(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 1)
    host = sender.host
    directory = BIN_DIRECTORY if is_control else Path(os.environ["RELEASE_0_3_0"]).resolve()

    def hand_over(build):
        predecessor = host.daemon
        host.start_daemon("--handover", waits=False, build=build)
        predecessor.wait(20)

    def restart_daemon(build):
        host.stop_daemon()
        host.start_daemon(build=build)

    fleet.apply_guests(sender, receiver)
    fleet.adopt_hosts(host)
    for replace_daemon in (restart_daemon, hand_over):
        wait_until(lambda: "overlayd-flush-marker" in host.run_shell("nft list tables"),
                   "the device keeper has a backup")
        replace_daemon(directory / "overlayd")
        receiver.stop_guest()
        receiver = TapGuest(host, 100, receiver.mac, receiver.port)
        if not poll_until(lambda: count_delivered(sender, receiver) == 20, TIMEOUT_S):
            return True, f"a restarted guest is blocked after {replace_daemon.__name__}"
        hand_over("overlayd")
    return False, "a restarted guest got 20 of 20 frames after each rollback"


run_scenario(check_delivery)
