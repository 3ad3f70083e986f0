#!/usr/bin/env python3
"""A guest sends broadcasts from two addresses while overlayd identifies its new port.

Once a frame from its primary address has arrived, every later frame must arrive. With --control,
it sends only from the primary address.
"""

import subprocess
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, run_scenario, wait_for_delivery

EXTRA_MAC = "02:00:00:00:01:01"
START_COUNT = 12
FRAME_COUNT_AFTER_START = 200
TIMEOUT_S = 20


class DetachedGuest(TapGuest):
    """Its port has never been on a bridge, so no earlier identification lets a frame pass."""

    def _attach_port(self, host):
        host.run_shell(f"ip link set dev {self.port} address {self._port_address} up")


def count_lost_frames(sender, receiver, source_macs):
    """Attaches the port of `sender` to its bridge while it sends."""
    received = set()
    process = sender.host.start_process(
        "command", "ip", "link", "set", sender.port, "master", "br100", stdout=subprocess.DEVNULL
    )
    deadline = time.monotonic() + TIMEOUT_S
    number = 0
    while len(received) < FRAME_COUNT_AFTER_START:
        if time.monotonic() > deadline:
            raise SetupError(f"{len(received)} frames arrived within {TIMEOUT_S} s")
        for source_mac in source_macs:
            sender.send_frame(BROADCAST_MAC, number, source_mac=source_mac)
            number += 1
        time.sleep(0.0001)
        received.update(receiver.read_sequence_numbers())
    process.wait()
    expected = set(range(min(received), number))
    deadline = time.monotonic() + 3
    while expected - received and time.monotonic() < deadline:
        time.sleep(0.01)
        received.update(receiver.read_sequence_numbers())
    return len(expected - received)


def check_starts(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_entries(
        format_network(100), format_vm("receiver", receiver),
        format_vm("sender", sender, f'extra_macs = ["{EXTRA_MAC}"]'),
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(sender, receiver)
    lost_counts = []
    for index in range(START_COUNT):
        sender.stop_guest()
        sender = DetachedGuest(sender.host, 100, sender.mac, f"vnet{10 + index}")
        time.sleep(0.3)
        lost_counts.append(count_lost_frames(
            sender, receiver, [sender.mac, sender.mac if is_control else EXTRA_MAC]))
    return any(lost_counts), f"the starts lost {lost_counts} frames"


run_scenario(check_starts, AdoptionFleet)
