#!/usr/bin/env python3
"""A flood of large broadcasts gets the queue limit that is meant for a pause, and overflows the
uplink.

Network `noisy` has 30 VMs on h2. Its VM on h1 sends three bursts of 200,000 broadcasts a second,
of 1,400 bytes (64 bytes with --control), while another tenant sends from h1 to h2. No process is
paused.
"""
import os
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import (FrameStream, StressFleet, TapGuest, VhostGuest, make_vm, read_memory_mib,
                          start_broadcast_flood)

RECEIVER_COUNT = 30
BROADCASTS_PER_SECOND = 200_000
FRAME_SIZE = 64 if IS_CONTROL else 1400
FLOOD_COUNT = 3
FLOOD_DURATION_S = 2
MAX_GROWTH_MIB = 200  # The documented 160 MiB, and a margin.


def test_large_broadcasts(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(3, 1, "noisy", "vhost-user")]
    vms += [make_vm(100 + index, 2, "noisy") for index in range(RECEIVER_COUNT)]
    fleet.apply_inventory(2, [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2}], vms)
    sender_host = fleet.start_host(1)
    receiver_host = fleet.start_host(2)
    flooding_guest = VhostGuest(3, ring_size=1024).connect_backend(
        sender_host.get_vm_socket_path(3)
    )

    time.sleep(3)
    initial_mib = read_memory_mib(receiver_host.daemon)
    with FrameStream(TapGuest(1), TapGuest(2), 500) as stream:
        for _ in range(FLOOD_COUNT):
            os.waitpid(
                start_broadcast_flood(
                    flooding_guest, BROADCASTS_PER_SECOND, FRAME_SIZE, FLOOD_DURATION_S
                ),
                0,
            )
            time.sleep(2)
    growth_mib = read_memory_mib(receiver_host.daemon, "VmHWM") - initial_mib
    print("h2 drop counters:", receiver_host.get_drops())
    has_bug = stream.get_lost_count() > 0 or growth_mib > MAX_GROWTH_MIB
    return has_bug, (
        f"the one worker of h2 used {growth_mib:.0f} MiB more, "
        f"and the other tenant had {stream.format_summary()}"
    )


run_scenario(test_large_broadcasts, StressFleet)
