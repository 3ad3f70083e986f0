#!/usr/bin/env python3
"""A host that has rebooted cannot send to a peer whose runtime directory is full.

The runtime directory of h1 is a tmpfs that another file has filled (not with --control). h2
reboots. From 6 s after it is live again, its VM sends to the VM on h1 for 10 s.
"""
import shutil
import time

from full_runtime_directory import NETWORKS, fill_runtime_directory, mount_runtime_directory
from harness import SetupError, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, make_vm


def test_reboot(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "tenant"), make_vm(2, 2, "tenant")]
    fleet.apply_inventory(2, NETWORKS, vms)
    receiver_host, sender_host = fleet.create_host(1), fleet.create_host(2)
    with mount_runtime_directory(receiver_host):
        receiver_host.start_daemon()
        sender_host.start_daemon()
        with FrameStream(TapGuest(2), TapGuest(1), 100) as stream:
            time.sleep(6)
            fill_runtime_directory(fleet, receiver_host, 2, vms)
        if stream.get_lost_count() != 0:
            raise SetupError(f"before the reboot: {stream.format_summary()}")

        sender_host.daemon.terminate()
        sender_host.daemon.wait()
        shutil.rmtree(sender_host.runtime_directory)
        time.sleep(6)
        sender_host.start_daemon()
        time.sleep(6)
        with FrameStream(TapGuest(2), TapGuest(1), 100, drain_timeout_s=7) as stream:
            time.sleep(10)
            print(fleet.run_overlayctl("status", check=False).stdout)
        print(
            f"h1 error: {receiver_host.get_status().get('error')!r}; "
            f"h2 drops: {sender_host.get_drops()}"
        )
    has_bug = stream.get_lost_count() != 0
    return (
        has_bug,
        f"after the sender's reboot, {stream.format_summary()}",
    )


run_scenario(test_reboot, StressFleet)
