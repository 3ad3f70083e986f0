#!/usr/bin/env python3
"""A host that release 0.4.0 adopted must hand over without losing or reordering received frames.

That release rewrites UDP port 4789, and this one redirects the socket lookup. h1 has two workers,
and receives from the managed h2 and the unmanaged h3. It hands over from PREVIOUS_RELEASE, gets a
firewall that passes only port 4789, and hands over again. With --control, it starts on this
release.
"""

import os
import threading
import time
from pathlib import Path

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery

FIREWALL = """table ip firewall {
  chain input { type filter hook input priority 0; udp dport 14789 drop; }
}"""


def hand_over(host):
    previous_process = host.daemon
    host.start_daemon("--handover", waits=False)
    previous_process.wait(20)
    time.sleep(2)


def check_upgrade(fleet, is_control):
    receiver, *senders = fleet.create_guests(1, 2, 3)
    host, managed_peer, _ = fleet.hosts
    fleet.apply_guests(receiver, *senders)
    host.config_path.write_text("workers = 2\n" + host.config_path.read_text())
    current_directory = fleet.bin_directory
    if not is_control:
        fleet.bin_directory = Path(os.environ["PREVIOUS_RELEASE"]).resolve()
    fleet.adopt_hosts(host, managed_peer)
    fleet.bin_directory = current_directory
    for sender in senders:
        wait_for_delivery(sender, receiver)
    numbers, sent_count, stop_event = [], 0, threading.Event()

    def exchange_frames():
        nonlocal sent_count
        while not stop_event.wait(0.0001):
            for index, sender in enumerate(senders):
                sender.send_frame(receiver.mac, 2 * sent_count + index)
            sent_count += 1
            numbers.extend(receiver.read_sequence_numbers())

    thread = threading.Thread(target=exchange_frames)
    thread.start()
    time.sleep(0.3)
    hand_over(host)
    host.run_command("nft", "-f", "-", input_text=FIREWALL)
    hand_over(host)
    stop_event.set()
    thread.join()
    time.sleep(0.5)
    numbers.extend(receiver.read_sequence_numbers())
    flows = [[number // 2 for number in numbers if number % 2 == index] for index in (0, 1)]
    return flows != [list(range(sent_count))] * 2, (
        f"{[len(flow) for flow in flows]} of {sent_count} frames arrived from h2 and h3, in order: "
        f"{[flow == sorted(flow) for flow in flows]}")


run_scenario(check_upgrade, AdoptionFleet)
