#!/usr/bin/env python3
"""A remote guest sends broadcasts to 8 guests of one bridge, and a rule denies them to 2.

Each other guest must get every frame once, unchanged and in order, and the bridge must get each
about once instead of 6 times. With --control, the count of the bridge's frames is not checked.
"""

import os

from adoption_setup import ETHER_TYPE, AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, parse_mac, poll_until, run_scenario, wait_for_delivery

FRAME_COUNT = 200
VLAN_TAG = b"\x81\x00\x20\x07"


def check_broadcasts(fleet, is_control):
    sender, *receivers = guests = fleet.create_guests(1, *[2] * 8)
    denied, allowed = receivers[:2], receivers[2:]
    fleet.apply_entries(
        format_network(100, 'rules = [{ destination_tag = 9, action = "deny" }]'),
        *(format_vm(guest.port, guest, "tags = [9]" * (guest in denied)) for guest in guests),
    )
    fleet.adopt_hosts(*fleet.hosts)
    for receiver in allowed:
        wait_for_delivery(sender, receiver)

    def count_relay_frames():
        output = fleet.hosts[1].run_shell("cat /sys/class/net/ovr*/statistics/rx_packets")
        return sum(map(int, output.split()))

    addresses = parse_mac(BROADCAST_MAC) + parse_mac(sender.mac)
    frames = [
        addresses + VLAN_TAG * (number % 3) + ETHER_TYPE + b"test" + bytes([number]) * 60
        for number in range(FRAME_COUNT)
    ]
    first_count = count_relay_frames()
    for frame in frames:
        os.write(sender.descriptor, frame)
        sender.send_frame(allowed[frame[-1] % len(allowed)].mac, 0)
    received = {guest: [] for guest in receivers}

    def is_complete():
        for guest, guest_frames in received.items():
            guest_frames += [frame for frame in guest.read_frames() if b"test" in frame]
        return all(received[guest] == frames for guest in allowed)

    is_correct = poll_until(is_complete, 20) and not any(received[guest] for guest in denied)
    write_count = count_relay_frames() - first_count - FRAME_COUNT
    return not is_correct or (write_count > 2 * FRAME_COUNT and not is_control), (
        f"the guests got {[len(each) for each in received.values()]} of {FRAME_COUNT} broadcasts "
        f"from {write_count} writes"
    )


run_scenario(check_broadcasts, AdoptionFleet)
