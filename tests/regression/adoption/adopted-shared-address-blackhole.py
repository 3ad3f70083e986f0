#!/usr/bin/env python3
"""Frames for a shared address reach no VM of an adopted host whose bridge has learned another
owner than the sending host.

`first` sends from the address to the client, and `second` then sends from it to another VM. In one
round `second` is on the host of `first`, and in the other it is remote. With --control, `second`
sends nothing.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import run_scenario, wait_for_delivery

SHARED_MACS = ("00:00:5e:00:01:01", "00:00:5e:00:01:02")
FRAME_COUNT = 100
# Longer than the 5.1 s for which a receiver infers the VM of a further address.
INFERENCE_DURATION_S = 6


def count_lost_frames(client, owners, shared_mac):
    for owner in owners:
        owner.read_frames()
    for number in range(FRAME_COUNT):
        client.send_frame(shared_mac, number)
        time.sleep(0.02)
    time.sleep(0.3)
    return FRAME_COUNT - len({n for owner in owners for n in owner.read_sequence_numbers()})


def check_shared_addresses(fleet, is_control):
    guests = fleet.create_guests(1, 1, 1, 2, 3, 3)
    first, local_second, local_other, client, remote_second, remote_other = guests
    extra_macs = {first: SHARED_MACS, local_second: SHARED_MACS[:1], remote_second: SHARED_MACS[1:]}
    fleet.apply_entries(
        format_network(100),
        *(
            format_vm(guest.port, guest, f"extra_macs = {list(extra_macs.get(guest, ()))}")
            for guest in guests
        ),
    )
    fleet.adopt_hosts(*fleet.hosts)
    for guest in (first, remote_second):
        wait_for_delivery(client, guest)
    time.sleep(INFERENCE_DURATION_S)
    lost_counts = []
    for mac, second, other in zip(
        SHARED_MACS, (local_second, remote_second), (remote_other, local_other)
    ):
        first.send_frame(client.mac, 0, mac)
        time.sleep(0.3)
        if not is_control:
            second.send_frame(other.mac, 0, mac)
        time.sleep(0.3)
        lost_counts.append(count_lost_frames(client, (first, second), mac))
    return any(lost_counts), (
        f"of {FRAME_COUNT} frames, {lost_counts[0]} reached neither VM with both on one host, and "
        f"{lost_counts[1]} with them on two hosts"
    )


run_scenario(check_shared_addresses, AdoptionFleet)
