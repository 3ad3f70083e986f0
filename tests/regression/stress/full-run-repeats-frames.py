#!/usr/bin/env python3
"""A fence that was lifted while the runtime directory was full returns at a restart, and frames
repeat.

Geneve is filtered for a while, so h1 fences the path from h2. The runtime directory of h1 fills
(not with --control), the filter is removed, and the space is freed again. Later, h1's overlayd
is restarted.
"""
import time

from full_runtime_directory import (
    GENEVE_FILTER,
    NETWORKS,
    fill_runtime_directory,
    mount_runtime_directory,
    run_nft,
)
from harness import run_scenario, wait_until
from stress_setup import FrameStream, StressFleet, TapGuest, make_vm


def test_restart(fleet):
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
            run_nft(GENEVE_FILTER)
            wait_until(
                lambda: sender_host.get_status()["counters"]["fences"], description="a fence"
            )
            time.sleep(2)
            fill_runtime_directory(fleet, receiver_host, 2, vms)
            run_nft("delete table ip test")
            time.sleep(5)
            (receiver_host.runtime_directory / "filler").unlink(missing_ok=True)
            time.sleep(5)
            early_sequences = set(range(stream.sent_count))
            time.sleep(1)
            receiver_host.daemon.terminate()
            receiver_host.daemon.wait()
            receiver_host.start_daemon()
            time.sleep(4)
    sequences = [sequence for sequence, _ in stream.received]
    repeated_count = len(sequences) - len(set(sequences))
    lost_count = len(early_sequences - set(sequences))
    has_bug = sequences != sorted(set(sequences)) or lost_count != 0
    return has_bug, (
        f"{repeated_count} of {stream.sent_count} frames were "
        f"delivered twice, and {lost_count} were lost before the restart"
    )


run_scenario(test_restart, StressFleet)
