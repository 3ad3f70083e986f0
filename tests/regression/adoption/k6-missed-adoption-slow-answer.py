#!/usr/bin/env python3
"""K6: a sender that missed an adoption and a move must not lose frames while it awaits an answer.

h3 is partitioned while h1 is adopted and its VM moves to h2. Then h3 reaches h1 again, its guest
sends, and it reaches h2 too. Packets from h1 to h3 take 50 ms. With --control, h3 has rejoined the
controller before its guest sends. With --new-delay, the path is fast before the partition.
"""

import sys
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery
from delay_line import DelayLine

FRAME_COUNT = 100


def drop_packets(host, addresses):
    host.run_command("nft", "-f", "-", input_text=(
        "table ip faults\ndelete table ip faults\ntable ip faults {\n"
        f"chain input {{ type filter hook input priority 0; ip saddr {addresses} drop; }}\n}}\n"))


def check_delivery(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    old_host, new_host, sender_host = fleet.hosts
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(new_host, sender_host)
    first_delay_s = 0 if "--new-delay" in sys.argv else 0.05
    delay_line = DelayLine(old_host, sender_host, lambda packet: first_delay_s)
    wait_for_delivery(client, mover)
    drop_packets(sender_host, "192.0.2.0/24")
    delay_line.get_delay_s = lambda packet: None
    time.sleep(9)
    fleet.adopt_hosts(old_host)
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait", "--skip-absent")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    arrived.send_frame(BROADCAST_MAC, 0)
    time.sleep(8)
    mover.stop_guest()
    drop_packets(sender_host, "192.0.2.2" if is_control else "{ 192.0.2.2, 192.0.2.250 }")
    if is_control:
        fleet.run_overlayctl("wait", "--moves")
    delay_line.get_delay_s = lambda packet: 0.05
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number)
        time.sleep(0.002)
    drop_packets(sender_host, "192.0.2.250")
    time.sleep(5)
    missing = sorted(set(range(FRAME_COUNT)) - set(arrived.read_sequence_numbers()))
    return bool(missing), f"{len(missing)} of {FRAME_COUNT} frames were lost: {missing}"


run_scenario(check_delivery, AdoptionFleet)
