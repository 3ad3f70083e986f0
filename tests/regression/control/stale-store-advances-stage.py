#!/usr/bin/env python3
"""A rollout must not advance on a host list that is known to be stale (B6, ST5, BK3).

The backup is saved while a rollout to `committed` bakes at `switched`. An unmanaged host is added
afterwards, and holds the fleet at `switched`. Then etcd is restored, and no command is given. With
--control, the backup is saved after `host add`.
"""
import socket
import time

from control_setup import ControlFleet, Guest, format_host, format_network, format_vm
from harness import SetupError, format_mac, run_scenario, wait_until

BAKE_SECONDS = 8
REMOTE_MAC = bytes.fromhex(format_mac(9).replace(":", ""))


def count_tunneled_frames(source, endpoint):
    """Sends 50 frames to the unmanaged host's VM, and counts those at its VXLAN port."""
    for number in range(50):
        source.send_frame(REMOTE_MAC, number)
        time.sleep(0.002)
    frame_count = 0
    try:
        while frame_count < 50:
            frame_count += endpoint.recv(2048)[8:14] == REMOTE_MAC
    except TimeoutError:
        pass
    return frame_count


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        format_host("h1", 1)
        + format_host("h2", 2)
        + format_network("shop", 100)
        + format_vm("vm1", "shop", "h1", 1)
    )
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    fleet.run_overlayctl("rollout", "start", "--to", "committed", "--bake", f"{BAKE_SECONDS}s")
    if not is_control:
        fleet.save_backup()
    fleet.run_overlayctl("host", "add", "h9", "--address", "127.0.1.9", "--unmanaged")
    if is_control:
        fleet.save_backup()
    fleet.add_vm("vm9", "shop", "h9", 9, "--wait")
    wait_until(lambda: fleet.get_status()["blockers"], "h9 blocks the rollout")
    current_inventory = fleet.export_inventory()
    source = Guest("vm1", 1)
    endpoint = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    endpoint.bind(("127.0.1.9", 4789))
    endpoint.settimeout(1.5)
    if count_tunneled_frames(source, endpoint) != 50:
        raise SetupError("frames were lost before the restore")

    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore")
    time.sleep(BAKE_SECONDS + 5)
    fleet.run_overlayctl("status")
    stage = fleet.get_host_stage("h1")
    frame_count = count_tunneled_frames(source, endpoint)
    result = fleet.apply_text(current_inventory, check=False)
    return (stage != "switched" or frame_count != 50,
            f"with a stale inventory h1 is at {stage}; {frame_count} of 50 frames reached the "
            f"unmanaged host, and apply of the current export exited {result.returncode}")


run_scenario(test_restore, ControlFleet)
