#!/usr/bin/env python3
"""While a restored snapshot waits for a host, no network may take a VNI that the host has (B2).

After the snapshot, the network `shop` gets VNI 300, with a guest on h2. h1 is cut off from the
controllers then, and h2 after the restore. The operator adds `mail` with the next free VNI and MAC
addresses, which are the same again. With --control, h2 rejoins first.
"""
import time

from control_setup import ControlFleet, Guest, count_delivered_frames, format_host
from harness import run_scenario


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait", "--connected")
    fleet.save_backup()
    fleet.disconnect_hosts("h1")
    time.sleep(9)
    fleet.run_overlayctl("network", "add", "shop", "--vni", 300)
    fleet.add_vm("shop1", "shop", "h1", 1)
    fleet.add_vm("shop2", "shop", "h2", 2, "--wait", "--skip-absent")
    fleet.kill_controllers()
    fleet.destroy_etcd()
    fleet.disconnect_hosts(*([] if is_control else ["h2"]))
    fleet.restore_backup()
    fleet.launch_controllers()
    time.sleep(8)
    fleet.run_overlayctl("status")
    fleet.run_overlayctl("export", check=False)
    if fleet.run_overlayctl("network", "add", "mail", "--vni", 300, check=False).returncode == 3:
        return False, "network add was refused"
    fleet.add_vm("mail1", "mail", "h1", 1, "--wait")
    fleet.add_vm("mail2", "mail", "h2", 2, "--wait", "--skip-absent")
    frame_count = count_delivered_frames(Guest("mail1", 1), Guest("shop2", 2), timeout=4)
    return frame_count > 0, f"{frame_count} of 50 frames of network mail reached a guest of shop"


run_scenario(test_restore, ControlFleet)
