#!/usr/bin/env python3
"""A gateway's multicast to a host with a denied VM must not cost another tenant frames.

The gateway sends 20,000 IS-IS frames a second from an unlisted address. h2 has 100 VMs of its
network, of which the rules deny one. With --control they deny none.
"""
import os
import statistics
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_vm

RECEIVER_COUNT = 100
DENIED_TAG = 1
GROUP_MAC = bytes.fromhex("0180c2000014")
UNLISTED_MAC = bytes.fromhex("02aaaaaaaaaa")
FRAMES_PER_SECOND = 20_000
FLOOD_DURATION_S = 5
RING_SIZE = 1024
MAX_MEDIAN_DELAY_MS = 10


def build_frame(index):
    return (GROUP_MAC + UNLISTED_MAC + b"\x88\xb5").ljust(1000, bytes([index & 255]))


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
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"),
           make_vm(3, 1, "noisy", "vhost-user", is_gateway=True),
           make_vm(4, 2, "noisy", tags=[] if IS_CONTROL else [DENIED_TAG])]
    vms += [make_vm(100 + index, 2, "noisy") for index in range(RECEIVER_COUNT - 1)]
    rules = [{"destination_tag": DENIED_TAG, "action": "deny"}]
    fleet.apply_inventory(
        2, [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2, "rules": rules}], vms)
    host = fleet.start_host(1)
    receiver_host = fleet.start_host(2)
    guest = VhostGuest(3, ring_size=RING_SIZE).connect_backend(host.get_vm_socket_path(3))
    if (pid := os.fork()) == 0:
        send_flood(guest)
        os._exit(0)
    with FrameStream(TapGuest(1), TapGuest(2), 500, drain_timeout_s=10) as stream:
        os.waitpid(pid, 0)
    median_delay_ms = 1000 * statistics.median(delay for _, delay in stream.received)
    print("h2 drop counters:", receiver_host.get_drops())
    has_bug = stream.get_lost_count() > 0 or median_delay_ms > MAX_MEDIAN_DELAY_MS
    return has_bug, f"the other tenant had {stream.format_summary()}"


run_scenario(test_flood, StressFleet)
