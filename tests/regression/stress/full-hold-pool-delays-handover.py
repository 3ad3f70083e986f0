#!/usr/bin/env python3
"""Frames that wait for a dead host must not delay another tenant in a handover beyond 10 ms.

A guest on h1 fills the default hold pool with frames for h3, which is down. h1 is handed over while
another tenant sends from h1 to h2. With --control, the guest sends nothing.
"""
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_vm

FRAME_COUNT = 0 if IS_CONTROL else 200_000
MAX_DELAY_MS = 10


def fill_hold_pool(guest):
    for _ in range(guest.ring_size):
        guest.queue_frame((make_mac(3) + guest.mac + b"\x88\xb5").ljust(64, b"\0"))
    guest.positions[1] = 0
    while guest.positions[1] < FRAME_COUNT:
        guest.flush_frames(guest.count_free_buffers())
        time.sleep(0.001)


def test_handover(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(3, 3, "other"),
           make_vm(4, 1, "other", "vhost-user")]
    fleet.apply_inventory(3, [{"name": "quiet", "vni": 1}, {"name": "other", "vni": 2}], vms)
    host = fleet.start_host(1)
    fleet.start_host(2)
    fill_hold_pool(VhostGuest(4, 1024).connect_backend(host.get_vm_socket_path(4)))
    with FrameStream(TapGuest(1), TapGuest(2), 2000) as stream:
        time.sleep(0.2)
        assert host.attempt_handover(timeout_s=60) == 0, "the handover failed"
        time.sleep(0.2)
    has_bug = stream.get_lost_count() > 0 or stream.get_max_delay_ms() > MAX_DELAY_MS
    return has_bug, f"the other tenant had {stream.format_summary()}"


run_scenario(test_handover, StressFleet)
