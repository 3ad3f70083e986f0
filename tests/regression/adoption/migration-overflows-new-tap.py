#!/usr/bin/env python3
"""An adopted VM that receives 10,000 frames a second migrates with a downtime of 300 ms.

Its ports have no shaper and Linux's default queue length, as libvirt creates them. The guest reads
up to 50,000 frames a second. With --control, the new port's queue length is 16,384.
"""

import contextlib
import os
import time

from adoption_setup import ETHER_TYPE, AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

ROUND_DURATION_S = 0.001
SENT_PER_ROUND = 10
READ_PER_ROUND = 50


class Stream:
    def __init__(self, sender, destination_mac):
        self._sender, self._destination_mac = sender, destination_mac
        self.sent_count = 0
        self.received_numbers = []

    def run_rounds(self, round_count, receiver, sent_per_round=SENT_PER_ROUND):
        start_time = time.monotonic()
        for round_index in range(1, round_count + 1):
            for _ in range(sent_per_round):
                self._sender.send_frame(self._destination_mac, self.sent_count)
                self.sent_count += 1
            with contextlib.suppress(BlockingIOError):
                for _ in range(READ_PER_ROUND if receiver else 0):
                    frame = os.read(receiver.descriptor, 2048)
                    if frame[12:14] == ETHER_TYPE:
                        self.received_numbers.append(int.from_bytes(frame[14:18], "big"))
            time.sleep(max(0, start_time + round_index * ROUND_DURATION_S - time.monotonic()))


def check_migration(fleet, is_control):
    old_host, new_host, third_host = fleet.create_hosts(3)
    for host in fleet.hosts:
        host.create_bridge(100)
    mover = TapGuest(old_host, 100, "52:54:00:00:00:01", "vnet0")
    client = TapGuest(third_host, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(
        format_network(100), format_vm("mover", mover), format_vm("client", client)
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, mover)
    fleet.run_overlayctl("vm", "move", "mover", new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet0")
    if is_control:
        new_host.run_shell("ip link set vnet0 txqueuelen 16384")
    time.sleep(1.5)

    stream = Stream(client, mover.mac)
    stream.run_rounds(500, mover)
    stream.run_rounds(300, None)
    arrived.send_frame(BROADCAST_MAC, 0)
    stream.run_rounds(1200, arrived)
    stream.run_rounds(2000, arrived, sent_per_round=0)
    lost_count = stream.sent_count - len(set(stream.received_numbers))
    tap_drop_count = new_host.run_shell("cat /sys/class/net/vnet0/statistics/tx_dropped").strip()
    return lost_count != 0, (
        f"{lost_count} of {stream.sent_count} frames lost, with 3000 sent in the "
        f"downtime; the new TAP device dropped {tap_drop_count}"
    )


run_scenario(check_migration, AdoptionFleet)
