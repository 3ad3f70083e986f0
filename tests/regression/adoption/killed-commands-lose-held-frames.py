#!/usr/bin/env python3
"""The frames that `take-over` and `hand-back` delay must survive the death of the command.

With --control, the command lives. With --pause-daemon, overlayd is paused from before the kill
until 5 s after it.
"""

import os
import signal
import sys
import time

from adoption_setup import AdoptionFleet
from harness import (BIN_DIRECTORY, count_delivered, poll_until, run_scenario, wait_for_delivery,
                     wait_until)

FRAME_COUNT = 50


def read_frames_after_kill(sender, receiver, command_name, is_control):
    host = sender.host
    wait_for_delivery(sender, receiver)
    command = host.start_process(
        "command",
        BIN_DIRECTORY / "overlay-adopt", command_name, "--host", host.name, "--runtime-directory",
        host.runtime_directory, "--path-delay-spread-us", 2_000_000)
    wait_until(lambda: count_delivered(sender, receiver, 1) == 0 and command.poll() is None,
               "the frames are held")
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
    with open(f"/proc/{command.pid}/task/{command.pid}/children") as file:
        pids = [] if is_control else [*map(int, file.read().split()), command.pid]
    if "--pause-daemon" in sys.argv:
        host.daemon.send_signal(signal.SIGSTOP)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    if "--pause-daemon" in sys.argv:
        time.sleep(5)
        host.daemon.send_signal(signal.SIGCONT)
    numbers = []

    def has_all_frames():
        numbers.extend(n for n in receiver.read_sequence_numbers() if n < FRAME_COUNT)
        return len(numbers) >= FRAME_COUNT

    poll_until(has_all_frames, 5)
    command.wait()
    host.run_adopt(command_name)
    return numbers


def check_loss(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    sender.host.start_daemon()
    for command_name in ("take-over", "hand-back"):
        numbers = read_frames_after_kill(sender, receiver, command_name, is_control)
        if numbers != list(range(FRAME_COUNT)):
            return True, f"of {FRAME_COUNT} frames that {command_name} held, {numbers} arrived"
    return False, f"each command's {FRAME_COUNT} held frames arrived in order"


run_scenario(check_loss, AdoptionFleet)
