#!/usr/bin/env python3
"""A VM that moves to a host with a full runtime directory receives nothing, and no status says so.

The runtime directory of h1 is a tmpfs that another file has filled (not with --control). A VM
moves live from h2 to h1, and a VM on h3 then sends to it for 10 s. A refusal of the move counts
as correct.
"""
import time

from full_runtime_directory import NETWORKS, fill_runtime_directory, mount_runtime_directory
from harness import run_scenario
from stress_setup import BROADCAST_MAC, StressFleet, TapGuest, VhostGuest, make_vm

FRAME_COUNT = 1000


def test_move(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "tenant"), make_vm(2, 2, "tenant", "vhost-user"), make_vm(3, 3, "tenant")]
    fleet.apply_inventory(3, NETWORKS, vms)
    new_host, old_host, sender_host = (fleet.create_host(number) for number in (1, 2, 3))
    with mount_runtime_directory(new_host):
        for host in (new_host, old_host, sender_host):
            host.start_daemon()
        guest = VhostGuest(2, ring_size=4096).connect_backend(old_host.get_vm_socket_path(2))
        fill_runtime_directory(fleet, new_host, 3, vms)

        move = fleet.run_overlayctl(
            "--timeout", 15, "vm", "move", "v2", "h1", "--wait", check=False
        )
        if move.returncode != 0:
            return (
                False,
                f"`vm move --wait` exited {move.returncode}: {' '.join(move.stderr.split())}",
            )
        guest.connection.close()
        guest.connect_backend(new_host.get_vm_socket_path(2)).send_numbered_frame(BROADCAST_MAC, 0)
        wait = fleet.run_overlayctl("--timeout", 15, "wait", "--moves", check=False)

        sender = TapGuest(3)
        for sequence in range(FRAME_COUNT):
            sender.send_frame(guest.mac, sequence)
            time.sleep(0.01)
        time.sleep(7)
        received_count = len(guest.receive_frames())
        print(fleet.run_overlayctl("status", check=False).stdout)
        print(
            f"h1 error: {new_host.get_status().get('error')!r}; h3 drops: {sender_host.get_drops()}"
        )
    has_bug = received_count != FRAME_COUNT
    return has_bug, (
        f"`vm move --wait` exited 0 and `wait --moves` "
        f"{wait.returncode}; the moved VM received {received_count} of {FRAME_COUNT} frames"
    )


run_scenario(test_move, StressFleet)
