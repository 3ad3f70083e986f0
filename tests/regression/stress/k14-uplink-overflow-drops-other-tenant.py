#!/usr/bin/env python3
"""K14: a flood that overflows a worker's uplink must not cost another tenant frames.

Guests on h3 to h6 flood a VM on h2, which has one worker, while another tenant sends from h1 to
h2. With --control, each of them sends only 1,000 frames/s.
With --unmanaged-flood, h3 to h6 are unmanaged, and with --unmanaged-sender, h1 is.
"""
import os
import socket
import struct
import sys
import time

from harness import IS_CONTROL, format_inventory, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_host, make_vm

FLOOD_HOST_NUMBERS = range(3, 7)
FLOOD_DURATION_S = 5
FRAME_SIZE = 1400
VICTIM_NUMBER = 100
UDP_SEGMENT = 103
SEGMENT_COUNT = 40


class VxlanSocket:
    """Sends frames to h2 as the kernel of the unmanaged host `number` would."""

    def __init__(self, number, vni):
        self.header = struct.pack("!II", 1 << 27, vni << 8)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((make_host(number)["address"], 40000))
        self.socket.connect((make_host(2)["address"], 4789))

    def send(self, frame, count=1):
        self.socket.send((self.header + frame) * count)


class UnmanagedGuest(TapGuest):
    def __init__(self, number, vni):
        self.mac = make_mac(number)
        self.socket = VxlanSocket(number, vni)


def start_unmanaged_flood(guest):
    """Returns the process ID of a child that sends from the UnmanagedGuest `guest`."""
    if (pid := os.fork()) != 0:
        return pid
    frame = (make_mac(VICTIM_NUMBER) + guest.mac + b"\x88\xb5").ljust(FRAME_SIZE, b"x")
    guest.socket.socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT,
                                   len(guest.socket.header) + FRAME_SIZE)
    deadline = time.monotonic() + FLOOD_DURATION_S
    while time.monotonic() < deadline:
        guest.socket.send(frame, 1 if IS_CONTROL else SEGMENT_COUNT)
        if IS_CONTROL:
            time.sleep(0.001)
    os._exit(0)


def start_flood(guest):
    """Returns the process ID of a child that sends from `guest`."""
    if (pid := os.fork()) != 0:
        return pid
    for index in range(guest.ring_size):
        guest.queue_frame(
            (make_mac(VICTIM_NUMBER) + guest.mac + b"\x88\xb5").ljust(FRAME_SIZE - index % 7, b"x"))
    guest.positions[1] = 0
    deadline = time.monotonic() + FLOOD_DURATION_S
    while time.monotonic() < deadline:
        guest.flush_frames(min(guest.count_free_buffers(), 1 if IS_CONTROL else guest.ring_size))
        time.sleep(0.001)
    os._exit(0)


def test_flood(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(VICTIM_NUMBER, 2, "noisy")]
    vms += [make_vm(number, number, "noisy", "vhost-user") for number in FLOOD_HOST_NUMBERS]
    is_flood_unmanaged = "--unmanaged-flood" in sys.argv
    unmanaged_numbers = [*(FLOOD_HOST_NUMBERS if is_flood_unmanaged else []),
                         *([1] if "--unmanaged-sender" in sys.argv else [])]
    fleet.apply_text(
        format_inventory(
            [
                {**make_host(number), "managed": number not in unmanaged_numbers}
                for number in range(1, 7)
            ],
            [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2}], vms,
        )
    )
    hosts = {number: fleet.start_host(number) for number in range(1, 7)
             if number not in unmanaged_numbers}
    guests = [UnmanagedGuest(number, 2) if is_flood_unmanaged else
              VhostGuest(number, ring_size=1024).connect_backend(
                  hosts[number].get_vm_socket_path(number)) for number in FLOOD_HOST_NUMBERS]
    time.sleep(1)
    sender = UnmanagedGuest(1, 1) if 1 in unmanaged_numbers else TapGuest(1)
    with FrameStream(sender, TapGuest(2), 500) as stream:
        for pid in list(map(start_unmanaged_flood if is_flood_unmanaged else start_flood, guests)):
            os.waitpid(pid, 0)
    print("h2 drop counters:", hosts[2].get_drops())
    has_bug = stream.get_lost_count() > 0
    return has_bug, f"the other tenant had {stream.format_summary()}"


run_scenario(test_flood, StressFleet)
