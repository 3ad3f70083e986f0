#!/usr/bin/env python3
"""`take-over` and `hand-back` alternate on a host whose uplink has receive packet steering (RPS).

One flow comes from an unmanaged host over one path without delay. Its sender stays on one CPU,
so the veth underlay is FIFO. With --control, the uplink has no RPS. With --no-commands, it has
RPS, the host is adopted beforehand, and neither command runs during the flow.
"""

import multiprocessing
import os
import sys
import time

from adoption_setup import AdoptionFleet
from harness import SetupError, run_scenario, wait_for_delivery

CYCLE_COUNT = 25
SEND_INTERVAL_S = 1 / 20_000


def run_stream(sender, receiver, cpu, stop_event, results):
    os.sched_setaffinity(0, {cpu})
    numbers = []
    sent_count = 0
    while not stop_event.is_set():
        next_time = time.monotonic() + SEND_INTERVAL_S
        sender.send_frame(receiver.mac, sent_count)
        sent_count += 1
        numbers += receiver.read_sequence_numbers()
        while time.monotonic() < next_time:
            pass
    time.sleep(1)
    numbers += receiver.read_sequence_numbers()
    inversions = [pair for pair in zip(numbers, numbers[1:]) if pair[0] > pair[1]]
    results.put((sent_count, sent_count - len(set(numbers)), inversions))


def check_order(fleet, is_control):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 3:
        raise SetupError(f"{len(cpus)} CPUs are available, expected at least 3")
    sender_cpu, rps_cpu, *other_cpus = cpus
    os.sched_setaffinity(0, other_cpus)
    receiver, sender = fleet.create_guests(1, 2)
    host = receiver.host
    host.run_shell(f"ip link set {receiver.port} txqueuelen 32767")
    if not is_control:
        mask = f"{1 << rps_cpu % 32:x}" + ",00000000" * (rps_cpu // 32)
        host.run_shell(f"echo {mask} | tee /sys/class/net/eth0/queues/rx-*/rps_cpus")
    fleet.apply_guests(receiver, sender)
    host.start_daemon()
    if "--no-commands" in sys.argv:
        host.run_adopt("take-over")
    wait_for_delivery(sender, receiver)

    stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
    multiprocessing.Process(
        target=run_stream, args=(sender, receiver, sender_cpu, stop_event, results)
    ).start()
    for command in ("take-over", "hand-back") * CYCLE_COUNT:
        time.sleep(0.3)
        if "--no-commands" not in sys.argv:
            host.run_adopt(command)
    stop_event.set()
    sent_count, lost_count, inversions = results.get(timeout=20)
    print("first inversions:", inversions[:8])
    return bool(inversions), (
        f"{len(inversions)} inversions and {lost_count} losses in {sent_count} "
        f"frames of one flow, in {CYCLE_COUNT} cycles of both commands"
    )


run_scenario(check_order, AdoptionFleet)
