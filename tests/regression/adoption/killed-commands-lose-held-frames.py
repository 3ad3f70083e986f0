#!/usr/bin/env python3
"""The frames that `take-over` holds must survive the death of both of its processes.

With --control, only the command is killed, and its child lives. With --pause-daemon, overlayd is
paused meanwhile.
"""

import os
import signal
import sys
import time

from adoption_fleet import (BIN_DIRECTORY, SetupError, count_delivered, run_scenario,
                            wait_for_delivery, wait_until)

FRAME_COUNT = 50


def check_loss(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    host = sender.host
    fleet.apply_guests(sender, receiver)
    host.start_daemon()
    wait_for_delivery(sender, receiver)
    command = host.start_process(
        BIN_DIRECTORY / "overlay-adopt", "take-over", "--host", host.name, "--runtime-directory",
        host.runtime_directory, "--path-delay-spread-us", 2_000_000)
    wait_until(lambda: count_delivered(sender, receiver, 1) == 0 and command.poll() is None,
               "the command holds the traffic")
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
    with open(f"/proc/{command.pid}/task/{command.pid}/children") as file:
        child_pids = [int(word) for word in file.read().split()]
    if not child_pids:
        raise SetupError("the command has no child")
    if "--pause-daemon" in sys.argv:
        host.daemon.send_signal(signal.SIGSTOP)
    for pid in ([] if is_control else child_pids) + [command.pid]:
        os.kill(pid, signal.SIGSTOP)
    for pid in ([] if is_control else child_pids) + [command.pid]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(5)
    lost_count = len(set(range(FRAME_COUNT)) - set(receiver.read_sequence_numbers()))
    return lost_count > 0, f"{lost_count} of {FRAME_COUNT} held frames were lost"


run_scenario(check_loss)
