#!/usr/bin/env python3
"""Broadcasts to guests that accept no frames overload the receiving host for every tenant.

Network `noisy` has 200 stopped VMs on h2: vhost-user ports without a front end. Its VM on h1
sends 100,000 broadcasts a second while another tenant sends from h1 to h2. With --control the
200 VMs accept every frame.
"""
import os

from harness import IS_CONTROL, run_scenario
from stress_setup import (FrameStream, StressFleet, TapGuest, VhostGuest, make_vm,
                          start_broadcast_flood)

RECEIVER_COUNT = 200
BROADCASTS_PER_SECOND = 100_000
FLOOD_DURATION_S = 8
MAX_DELAY_MS = 500


def test_stopped_guests(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(3, 1, "noisy", "vhost-user")]
    vms += [
        make_vm(100 + index, 2, "noisy", "tap" if IS_CONTROL else "vhost-user")
        for index in range(RECEIVER_COUNT)
    ]
    fleet.apply_inventory(2, [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2}], vms)
    sender_host = fleet.start_host(1)
    receiver_host = fleet.start_host(2)
    flooding_guest = VhostGuest(3, ring_size=1024).connect_backend(
        sender_host.get_vm_socket_path(3)
    )

    flood_pid = start_broadcast_flood(flooding_guest, BROADCASTS_PER_SECOND, 64, FLOOD_DURATION_S)
    with FrameStream(TapGuest(1), TapGuest(2), 500, drain_timeout_s=20) as stream:
        os.waitpid(flood_pid, 0)
    print("drop counters: h1", sender_host.get_drops(), "h2", receiver_host.get_drops())
    has_bug = stream.get_lost_count() > 0 or stream.get_max_delay_ms() > MAX_DELAY_MS
    return has_bug, (
        f"beside {BROADCASTS_PER_SECOND} broadcasts/s, the "
        f"other tenant had {stream.format_summary()}"
    )


run_scenario(test_stopped_guests, StressFleet)
