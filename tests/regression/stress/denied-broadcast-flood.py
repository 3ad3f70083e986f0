#!/usr/bin/env python3
"""Broadcasts that a network's tag rules deny overload the receiving host for every tenant.

Network `noisy` has 30 VMs on h2 and one on h1, with 15 tags each, and denies by default. Its 256
rules match none of them. The VM on h1 sends 40,000 broadcasts a second while another tenant
sends from h1 to h2. With --control the network has no rules and allows everything, so h2 has to
deliver all 30 copies.
"""
import os

from harness import IS_CONTROL, run_scenario
from stress_setup import (FrameStream, StressFleet, TapGuest, VhostGuest, make_vm,
                          start_broadcast_flood)

RECEIVER_COUNT = 30
BROADCASTS_PER_SECOND = 40_000
FLOOD_DURATION_S = 8
MAX_DELAY_MS = 500


def test_denied_broadcasts(fleet):
    fleet.start_control_plane()
    noisy_network = {"name": "noisy", "vni": 2}
    if not IS_CONTROL:
        noisy_network.update(
            default="deny",
            rules=[
                {"source_tag": 1000 + index, "destination_tag": 2000 + index, "action": "allow"}
                for index in range(256)
            ],
        )
    tags = list(range(1, 16))
    vms = [
        make_vm(1, 1, "quiet"),
        make_vm(2, 2, "quiet"),
        make_vm(3, 1, "noisy", "vhost-user", tags=tags),
    ]
    vms += [make_vm(100 + index, 2, "noisy", tags=tags) for index in range(RECEIVER_COUNT)]
    fleet.apply_inventory(2, [{"name": "quiet", "vni": 1}, noisy_network], vms)
    sender_host = fleet.start_host(1)
    receiver_host = fleet.start_host(2)
    flooding_guest = VhostGuest(3, ring_size=1024).connect_backend(
        sender_host.get_vm_socket_path(3)
    )

    flood_pid = start_broadcast_flood(flooding_guest, BROADCASTS_PER_SECOND, 64, FLOOD_DURATION_S)
    with FrameStream(TapGuest(1), TapGuest(2), 500, drain_timeout_s=20) as stream:
        os.waitpid(flood_pid, 0)
    print("h2 drop counters:", receiver_host.get_drops())
    has_bug = stream.get_lost_count() > 0 or stream.get_max_delay_ms() > MAX_DELAY_MS
    return has_bug, (
        f"beside {BROADCASTS_PER_SECOND} broadcasts/s, the "
        f"other tenant had {stream.format_summary()}"
    )


run_scenario(test_denied_broadcasts, StressFleet)
