#!/usr/bin/env python3
"""Fragmented multicast to local TAP ports must not delay another tenant by over 10 ms.

A guest sends datagrams of 512 small fragments to 100 TAP ports of its own host. With --control,
the same frames are whole datagrams.
"""
import os
import statistics
import struct
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_vm

RECEIVER_COUNT = 100
FRAGMENT_COUNT = 512
MORE_FRAGMENTS = 0x2000
FRAMES_PER_SECOND = 40_000
FLOOD_DURATION_S = 5
RING_SIZE = 1024
MAX_MEDIAN_DELAY_MS = 10


def build_frame(index):
    identification, offset = divmod(index, FRAGMENT_COUNT)
    fragment_field = offset | (MORE_FRAGMENTS if offset < FRAGMENT_COUNT - 1 else 0)
    header = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 28, identification,
                         0 if IS_CONTROL else fragment_field, 64, 17, 0, 10, 0, 0, 1, 224, 1, 2, 3)
    return bytes.fromhex("01005e010203") + make_mac(3) + b"\x08\x00" + header + bytes(8)


def send_flood(guest):
    for index in range(RING_SIZE):
        guest.queue_frame(build_frame(index))
    guest.positions[1] = 0
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < FLOOD_DURATION_S:
        due_count = max(0, int(elapsed_s * FRAMES_PER_SECOND) - guest.positions[1])
        guest.flush_frames(min(due_count, guest.count_free_buffers()))
        time.sleep(0.001)


def test_flood(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(3, 1, "noisy", "vhost-user")]
    vms += [make_vm(100 + index, 1, "noisy")
            for index in range(RECEIVER_COUNT)]
    fleet.apply_inventory(2, [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2}], vms)
    host = fleet.start_host(1)
    fleet.start_host(2)
    guest = VhostGuest(3, ring_size=RING_SIZE).connect_backend(host.get_vm_socket_path(3))
    if (pid := os.fork()) == 0:
        send_flood(guest)
        os._exit(0)
    with FrameStream(TapGuest(1), TapGuest(2), 500, drain_timeout_s=10) as stream:
        os.waitpid(pid, 0)
    median_delay_ms = 1000 * statistics.median(delay for _, delay in stream.received)
    has_bug = median_delay_ms > MAX_MEDIAN_DELAY_MS
    return has_bug, f"the other tenant had {stream.format_summary()}"


run_scenario(test_flood, StressFleet)
