#!/usr/bin/env python3
"""A frame on the slow path must keep its own priority, and not get that of a later frame.

A guest sends on two VLANs to one MAC address. A bridge rule puts VLAN 10 into an HTB class of
1 Mbit/s on the uplink. The limit must apply to that VLAN alone, and neither flow may be reordered.
With --control, the host is not adopted.
"""

import os
import struct
import time

from fast_path_setup import count_reordered, make_ip_frame, serialize_links
from harness import Fleet, SetupError, TapGuest, poll_until, run_scenario, wait_for_delivery

FRAME_COUNT = 200
LIMITED_VLAN, OTHER_VLAN = 10, 20


def make_vlan_frame(sender, receiver, vlan_id, number):
    # Frames of equal size could be sent as one run.
    payload = number.to_bytes(4, "big") + bytes(800 + vlan_id + number % 50)
    frame = make_ip_frame(sender, receiver, 17,
                          struct.pack("!4H", 5000, vlan_id, 8 + len(payload), 0) + payload)
    return frame[:12] + struct.pack("!HH", 0x8100, vlan_id) + frame[12:]


def check_classes(fleet, is_control):
    sender, receiver = map(TapGuest, fleet.create_hosts(2))
    serialize_links(sender, receiver)
    fleet.apply_inventory()
    sender.host.run_shell(f"""tc qdisc add dev eth0 root handle 1: htb default 20
        tc class add dev eth0 parent 1: classid 1:10 htb rate 1mbit
        tc class add dev eth0 parent 1: classid 1:20 htb rate 10gbit quantum 60000
        nft add table bridge limits
        nft 'add chain bridge limits forward {{ type filter hook forward priority 0; }}'
        nft add rule bridge limits forward vlan id {LIMITED_VLAN} meta priority set 1:10""")
    if not is_control:
        sender.host.take_over()
    wait_for_delivery(sender, receiver)
    numbers_by_vlan = {LIMITED_VLAN: [], OTHER_VLAN: []}

    def has_all_frames():
        for frame in receiver.read_frames():
            if frame[12:14] == b"\x81\x00":
                numbers_by_vlan[frame[15]].append(int.from_bytes(frame[46:50], "big"))
        return all(len(numbers) == FRAME_COUNT for numbers in numbers_by_vlan.values())

    frames = [make_vlan_frame(sender, receiver, vlan_id, number)
              for number in range(FRAME_COUNT) for vlan_id in numbers_by_vlan]
    for index, frame in enumerate(frames):
        os.write(sender.descriptor, frame)
        if index % 7 == 0:
            time.sleep(0.005)
            has_all_frames()
    if not poll_until(has_all_frames, 10):
        raise SetupError("some frames have not arrived within 10 s")
    limited_count, other_count = map(count_reordered, numbers_by_vlan.values())
    packet_count = sender.host.run_shell(
        "tc -s class show dev eth0 classid 1:10 | grep Sent").split()[3]
    return limited_count + other_count > 0, (
        f"{limited_count} frames of the limited VLAN and {other_count} of the other were "
        f"reordered, of {FRAME_COUNT} each; the limited class sent {packet_count} packets")


run_scenario(check_classes, Fleet, timeout_s=110)
