#!/usr/bin/env python3
"""A frame that overlayd sends in a run must keep its own priority.

A bridge rule puts UDP port 7000 into an HTB class of 1 Mbit/s on the uplink. A guest on the slow
path sends frames of one size to that port and to another, in 16 flows each. No flow may be
reordered. With --control, overlayd has `segmentation_offload = false`, and sends no runs.
"""

import os
import struct
import time

from fast_path_setup import count_reordered, make_ip_frame, serialize_links, set_stage
from harness import Fleet, SetupError, TapGuest, poll_until, run_scenario, wait_for_delivery

ROUND_COUNT = 30
LIMITED_PORT, OTHER_PORT = 7000, 7001
FLOWS = [(source_port, port) for source_port in range(5000, 5016)
         for port in (LIMITED_PORT, OTHER_PORT)]


def check_classes(fleet, is_control):
    sender, receiver = map(TapGuest, fleet.create_hosts(2))
    serialize_links(sender, receiver)
    fleet.apply_inventory()
    sender.host.run_shell(f"""tc qdisc add dev eth0 root handle 1: htb default 20
        tc class add dev eth0 parent 1: classid 1:10 htb rate 1mbit
        tc class add dev eth0 parent 1: classid 1:20 htb rate 10gbit quantum 60000
        nft add table bridge limits
        nft 'add chain bridge limits forward {{ type filter hook forward priority 0; }}'
        nft add rule bridge limits forward udp dport {LIMITED_PORT} meta priority set 1:10""")
    sender.host.write_config("fast_path = false",
                             "segmentation_offload = false" if is_control else "")
    fleet.adopt_hosts()
    set_stage(fleet, "switched")
    wait_for_delivery(sender, receiver)
    numbers_by_flow = {flow: [] for flow in FLOWS}

    def has_all_frames():
        for frame in receiver.read_frames():
            if (flow := struct.unpack_from("!HH", frame, 34)) in numbers_by_flow:
                numbers_by_flow[flow].append(int.from_bytes(frame[42:46], "big"))
        return all(len(numbers) == ROUND_COUNT for numbers in numbers_by_flow.values())

    for number in range(ROUND_COUNT):
        frames = [make_ip_frame(sender, receiver, 17,
                                struct.pack("!4HI", *flow, 312, 0, number) + bytes(300))
                  for flow in FLOWS]
        for frame in frames:
            os.write(sender.descriptor, frame)
        time.sleep(0.005)
        has_all_frames()
    if not poll_until(has_all_frames, 10):
        raise SetupError("some frames have not arrived within 10 s")
    limited_count, other_count = (
        sum(count_reordered(numbers) for flow, numbers in numbers_by_flow.items() if port in flow)
        for port in (LIMITED_PORT, OTHER_PORT))
    return limited_count + other_count > 0, (
        f"{limited_count} frames for the limited port and {other_count} for the other were "
        f"reordered, of {ROUND_COUNT * len(FLOWS) // 2} each")


run_scenario(check_classes, Fleet, timeout_s=110)
