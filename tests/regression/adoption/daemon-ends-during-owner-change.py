#!/usr/bin/env python3
"""overlayd gets a signal while `take-over` or `hand-back` holds a guest's frames.

After SIGTERM, every held frame must arrive, in order. After SIGKILL they may be lost, but none may
arrive twice or out of order. In both cases the host must forward again, at once if the kernel is
the owner, and the repeated command must succeed. With --control, there is no signal.
"""

import signal

from adoption_setup import AdoptionFleet
from harness import (BIN_DIRECTORY, count_delivered, poll_until, run_scenario, wait_for_delivery,
                     wait_until)

FRAME_COUNT = 50
OWNERS = {"take-over": "overlayd", "hand-back": "kernel"}


def is_forwarding(sender, receiver):
    return poll_until(lambda: count_delivered(sender, receiver) == 20
                      and count_delivered(receiver, sender) == 20, 10)


def find_fault(sender, receiver, command_name, signal_number):
    host = sender.host
    wait_for_delivery(sender, receiver)
    command = host.start_process(
        "command",
        BIN_DIRECTORY / "overlay-adopt", command_name, "--host", host.name, "--runtime-directory",
        host.runtime_directory, "--path-delay-spread-us", 1_500_000)
    wait_until(lambda: count_delivered(sender, receiver, 1) == 0
               and host.get_owner() == OWNERS[command_name] and command.poll() is None,
               "the frames are held")
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
    exit_status = host.stop_daemon(signal_number) if signal_number else None
    command.wait(60)
    numbers = []

    def has_all_frames():
        numbers.extend(n for n in receiver.read_sequence_numbers() if n < FRAME_COUNT)
        return len(numbers) >= FRAME_COUNT

    if signal_number != signal.SIGKILL and not poll_until(has_all_frames, 5):
        return f"{len(numbers)} of {FRAME_COUNT} held frames arrived"
    if signal_number == signal.SIGTERM and exit_status != 0:
        return f"overlayd exited {exit_status}"
    if command_name == "hand-back" and not is_forwarding(sender, receiver):
        return "the kernel does not forward"
    if signal_number:
        host.start_daemon()
    has_all_frames()
    if numbers != sorted(set(numbers)):
        return f"the held frames arrived as {numbers}"
    result = host.run_adopt(command_name, check=False)
    if result.returncode != 0 or host.get_owner() != OWNERS[command_name]:
        return f"the repeated command exited {result.returncode}: {result.stderr}"
    return None if is_forwarding(sender, receiver) else "the host does not forward"


def check_signals(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    sender.host.start_daemon()
    for signal_number in (None,) if is_control else (signal.SIGKILL, signal.SIGTERM):
        for command_name in OWNERS:
            if fault := find_fault(sender, receiver, command_name, signal_number):
                return True, f"after {signal_number!r} during {command_name}, {fault}"
    return False, "the host recovered from each signal, and SIGTERM lost no held frame"


run_scenario(check_signals, AdoptionFleet)
