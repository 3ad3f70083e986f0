#!/usr/bin/env python3
"""Unicast to an address that many VMs list must not delay another tenant by over 10 ms.

300 VMs of the sender's host list the address, and none has sent from it. With --control, the frames
are broadcasts, which have the same receivers.
"""
import os
import statistics
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_vm

RECEIVER_COUNT = 300
SHARED_MAC = bytes.fromhex("00005e000101")
FRAMES_PER_SECOND = 40_000
FLOOD_DURATION_S = 5
RING_SIZE = 1024
MAX_MEDIAN_DELAY_MS = 10


def build_frame(index):
    destination = b"\xff" * 6 if IS_CONTROL else SHARED_MAC
    return (destination + make_mac(3) + b"\x88\xb5").ljust(64, bytes([index & 255]))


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
    vms += [make_vm(100 + index, 1, "noisy", extra_macs=[SHARED_MAC.hex(":")])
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
