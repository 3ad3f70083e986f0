#!/usr/bin/env python3
"""A sender cannot leave a dead path toward a host whose runtime directory is full.

At `switched`, the runtime directory of h1 fills (not with --control). Then Geneve is filtered
for 12 s, while VXLAN still works.
"""
import time

from full_runtime_directory import (
    GENEVE_FILTER,
    NETWORKS,
    fill_runtime_directory,
    mount_runtime_directory,
    run_nft,
)
from harness import run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, make_vm


def test_fallback(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "tenant"), make_vm(2, 2, "tenant")]
    fleet.apply_inventory(2, NETWORKS, vms)
    receiver_host, sender_host = fleet.create_host(1), fleet.create_host(2)
    with mount_runtime_directory(receiver_host):
        receiver_host.start_daemon()
        sender_host.start_daemon()
        fleet.run_overlayctl("stage", "switched", "--all", "--wait")
        with FrameStream(TapGuest(2), TapGuest(1), 300) as stream:
            time.sleep(6)
            fill_runtime_directory(fleet, receiver_host, 2, vms)
            run_nft(GENEVE_FILTER)
            time.sleep(12)
            print(fleet.run_overlayctl("status", check=False).stdout)
        print(
            f"h1 error: {receiver_host.get_status().get('error')!r}; "
            f"h2 drops: {sender_host.get_drops()}"
        )
    has_bug = stream.get_lost_count() != 0
    return (
        has_bug,
        f"with only Geneve filtered, {stream.format_summary()}",
    )


run_scenario(test_fallback, StressFleet)
