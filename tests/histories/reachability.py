"""Measures which guests receive each other's frames."""

import contextlib
import itertools
import os
import struct
import time

from harness import BROADCAST_MAC, parse_mac
from harness.guest import ETHER_TYPE

KINDS = ("broadcast", "unicast")
DELIVERY_TIMEOUT_S = 0.3
PAYLOAD = struct.Struct("!HIHH")

_probe_numbers = itertools.count(1)


def measure_deliveries(guests):
    """Each guest sends one broadcast, and one frame to each other guest of any network. Returns the
    set of (sender, receiver, kind) that have arrived within DELIVERY_TIMEOUT_S."""
    number, deliveries = next(_probe_numbers), set()
    descriptors = {guest: guest.open_frame_descriptor() for guest in guests}
    for kind_index, kind in enumerate(KINDS):
        for sender_index, sender in enumerate(guests):
            others = [guest.mac for guest in guests if guest is not sender]
            for mac in others if kind == "unicast" else [BROADCAST_MAC]:
                payload = PAYLOAD.pack(ETHER_TYPE, number, sender_index, kind_index)
                frame = parse_mac(mac) + parse_mac(sender.mac) + payload
                os.write(descriptors[sender], frame.ljust(60, b"\0"))
    time.sleep(DELIVERY_TIMEOUT_S)
    for receiver, descriptor in descriptors.items():
        with contextlib.suppress(BlockingIOError):
            while True:
                frame = os.read(descriptor, 2048)
                _, frame_number, sender_index, kind_index = PAYLOAD.unpack_from(frame, 12)
                if frame_number == number and guests[sender_index] is not receiver:
                    deliveries.add((guests[sender_index], receiver, KINDS[kind_index]))
        os.close(descriptor)
    return deliveries


def format_deliveries(deliveries):
    return ", ".join(sorted(
        f"{sender.name}@{sender.host.name}>{receiver.name}@{receiver.host.name} {kind}"
        for sender, receiver, kind in deliveries))
