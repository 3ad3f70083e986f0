#!/usr/bin/env python3
"""An etcd restore must not end the quarantine of a VNI that an absent host still has (IS5, B2).

Network red is added after the backup and removed while h2 is cut off from the controllers. After
the restore, network blue asks for the same VNI. With --control, etcd is not restored.
"""
import time

from control_setup import ControlFleet, Guest, count_delivered_frames, format_host
from harness import SetupError, run_scenario, wait_until


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    fleet.run_overlayctl("network", "add", "red", "--vni", 100)
    fleet.add_vm("red1", "red", "h1", 1, "--wait")
    fleet.add_vm("red2", "red", "h2", 2, "--wait")
    fleet.disconnect_hosts("h2")
    wait_until(lambda: fleet.get_status()["absent_hosts"], "h2 is absent")
    fleet.run_overlayctl("network", "remove", "red", "--with-vms", "--wait", "--skip-absent")
    time.sleep(3)
    if fleet.get_status()["quarantined_vnis"] != [100]:
        raise SetupError("VNI 100 is not quarantined before the restore")
    current_inventory = fleet.export_inventory()

    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
        wait_until(
            lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore"
        )
        time.sleep(6)  # Exceeds the 5 s lease of the backup's presence keys.
    fleet.apply_text(current_inventory, "--wait", "--skip-absent")
    result = fleet.run_overlayctl("network", "add", "blue", "--vni", 100, check=False)
    if result.returncode != 0:
        return False, "VNI 100 stays quarantined while h2 is absent"
    fleet.add_vm("blue1", "blue", "h1", 1, "--wait", "--skip-absent")
    fleet.add_vm("blue2", "blue", "h2", 2, "--wait", "--skip-absent")
    delivered_count = count_delivered_frames(Guest("blue1", 1), Guest("red2", 2))
    return True, (f"VNI 100 was reused while absent h2 still had network red; {delivered_count} of "
                  "50 frames from a VM of network blue reached a VM of network red")


run_scenario(test_restore, ControlFleet)
