#!/usr/bin/env python3
"""IPv4 packets without DF must be fragmented and delivered, also when the path's MTU falls.

A guest sends 200 packets/s of 1,450 bytes without DF. After 1.5 s the underlay begins to drop
packets over 1,400 bytes. With --control it does so from the start.
"""
import contextlib
import struct
import time

from core_setup import CoreFleet
from harness import run_scenario

FRAME_COUNT = 800
FRAME_RATE = 200
FALL_INDEX = 300
MARKER = b"FRAG"
PAYLOAD_OFFSET = 42


def receive_frames(connection):
    connection.settimeout(2.5)
    frames = []
    with contextlib.suppress(TimeoutError):
        while True:
            frames.append(connection.recv(2048))
    return frames


def test_falling_mtu(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    source_socket, destination_socket = source.open_socket(), destination.open_socket()
    for number in range(FRAME_COUNT):
        if number == (0 if is_control else FALL_INDEX):
            fleet.underlay.set_rules("meta l4proto udp ip length > 1400 drop")
        source_socket.send(source.build_udp_frame(
            destination, 1000, MARKER + struct.pack("!I", number), 1450, flags=0))
        time.sleep(1 / FRAME_RATE)
    delivered_count = sum(frame.startswith(MARKER, PAYLOAD_OFFSET)
                          for frame in receive_frames(destination_socket))
    reply_count = len(receive_frames(source_socket))
    counters = {name: value for name, value in source.host.get_counters().items()
                if name.startswith(("drop", "too_big", "fragmented", "resent"))}
    return delivered_count < FRAME_COUNT, (
        f"{FRAME_COUNT - delivered_count} of {FRAME_COUNT} packets were lost, the guest got "
        f"{reply_count} replies, and its host counted {counters}")


run_scenario(test_falling_mtu, CoreFleet)
