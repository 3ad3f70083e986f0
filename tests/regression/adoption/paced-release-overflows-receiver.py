#!/usr/bin/env python3
"""`take-over` must lose no frame of a flow that uses half of its receiver's capacity.

h2's firewall drops TCP to port 4789. Its guest reads up to 10,000 frames/s from a TAP device with
the default queue, and gets 5,000 frames/s from h1, which is adopted. With --control, there is no
firewall. With --hand-back, the command under test is h1's `hand-back`.
"""

import multiprocessing
import os
import sys
import time

from adoption_setup import AdoptionFleet
from harness import SetupError, run_scenario, wait_for_delivery

SEND_RATE = 5_000
READ_RATE = 10_000
INTERVAL_S = 0.004


def run_stream(sender, receiver, stop_event, results):
    """One loop sends and reads, so a stall of this process changes neither side's share."""
    numbers, sent_count, end_time = set(), 0, float("inf")
    while time.monotonic() < end_time:
        if not stop_event.is_set():
            for _ in range(int(SEND_RATE * INTERVAL_S)):
                sender.send_frame(receiver.mac, sent_count)
                sent_count += 1
        else:
            end_time = min(end_time, time.monotonic() + 1)
        try:
            for _ in range(int(READ_RATE * INTERVAL_S)):
                numbers.add(int.from_bytes(os.read(receiver.descriptor, 2048)[14:18], "big"))
        except BlockingIOError:
            pass
        time.sleep(INTERVAL_S)
    results.put((sent_count, len(set(range(sent_count)) - numbers)))


def check_loss(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    sender.host.start_daemon()
    command = "hand-back" if "--hand-back" in sys.argv else "take-over"
    if command == "hand-back":
        sender.host.run_adopt("take-over")
    if not is_control:
        receiver.host.run_shell(
            "nft add table ip firewall; "
            "nft 'add chain ip firewall input { type filter hook input priority 0; }'; "
            "nft add rule ip firewall input tcp dport 4789 drop")
    wait_for_delivery(sender, receiver)
    stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
    multiprocessing.Process(target=run_stream, args=(sender, receiver, stop_event, results)).start()
    time.sleep(1)
    sender.host.run_adopt(command)
    time.sleep(2)
    stop_event.set()
    sent_count, lost_count = results.get(timeout=20)
    if sent_count < SEND_RATE:
        raise SetupError(f"only {sent_count} frames were sent")
    return lost_count > 0, f"{command} lost {lost_count} of {sent_count} frames"


run_scenario(check_loss, AdoptionFleet)
