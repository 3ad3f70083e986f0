#!/usr/bin/env python3
"""Frames between two VMs of one host must not wait for its full Ethernet link.

The driver of h1's vhost-user uplink returns no buffers, while v1 sends to a VM on h2 and to the
local v2. With --control, the driver keeps returning them.
With --other-port, v4 sends to h2 instead. With --bulk, v1 sends 1,000 frames/s to h2, not 100.
"""
import sys
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_vm

# The bug's delay is 1 s. The limit leaves room for a busy machine.
MAX_DELAY_MS = 250


def test_full_link(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "tenant"), make_vm(2, 1, "tenant"), make_vm(3, 2, "tenant"),
           make_vm(4, 1, "tenant")]
    fleet.apply_inventory(2, [{"name": "tenant", "vni": 1}], vms)
    path = fleet.directory / "uplink.sock"
    fleet.start_host(
        1,
        f'[uplink]\ntype = "vhost-user"\nsocket_paths = ["{path}"]\n'
        'next_hop_mac = "02:00:00:00:ff:ff"',
    )
    driver = VhostGuest(0, ring_size=16).connect_backend(path)
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        driver.receive_frames()
        time.sleep(0.005)
    sender = TapGuest(1)
    remote_sender = TapGuest(4) if "--other-port" in sys.argv else sender
    with FrameStream(sender, TapGuest(2), 500) as stream:
        for sequence in range(200):
            for _ in range(10 if "--bulk" in sys.argv else 1):
                remote_sender.send_frame(make_mac(3), sequence)
            if IS_CONTROL:
                driver.receive_frames()
            time.sleep(0.01)
    has_bug = stream.get_lost_count() > 0 or stream.get_max_delay_ms() > MAX_DELAY_MS
    return has_bug, f"the local VM had {stream.format_summary()}"


run_scenario(test_full_link, StressFleet)
