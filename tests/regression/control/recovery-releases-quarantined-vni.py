#!/usr/bin/env python3
"""The `apply` that ends a restore must not reuse a VNI that an absent host still has (IS5, B2).

Network red is removed while h2 is cut off from the controllers, and the backup records that VNI 100
is quarantined. fleet.toml lists network blue with that VNI, and `apply` refuses it. After the
restore, the same file is applied. With --control, etcd is not restored.
"""
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until

HOSTS = format_host("h1", 1) + format_host("h2", 2)


def format_tenant(name):
    return (format_network(name, 100) + format_vm(f"{name}1", name, "h1", 1)
            + format_vm(f"{name}2", name, "h2", 2))


def test_restore(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(HOSTS + format_tenant("red"))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("wait")
    fleet.disconnect_hosts("h2")
    wait_until(lambda: fleet.get_status()["absent_hosts"], "h2 is absent")
    fleet.apply_text(HOSTS, "--wait", "--skip-absent")
    fleet.save_backup()
    fleet.run_overlayctl("network", "add", "other", "--vni", 200)
    text = HOSTS + format_network("other", 200) + format_tenant("blue")
    if fleet.apply_text(text, check=False).returncode != 3:
        raise SetupError("apply did not refuse the quarantined VNI 100 before the restore")

    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
        wait_until(
            lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore"
        )
        time.sleep(6)  # Exceeds the 5 s lease of the backup's presence keys.
    print("quarantined VNIs:", fleet.get_status()["quarantined_vnis"])
    fleet.apply_text(text, "--wait", "--skip-absent", check=False, timeout=5)
    if not fleet.get_host("h1").get_status()["ports"]:
        return False, "h1 has no VM of network blue while h2 is absent"
    delivered_count = count_delivered_frames(Guest("red2", 2), Guest("blue1", 1))
    return delivered_count > 0, (
        f"VNI 100 was reused while absent h2 still had network red; {delivered_count} of 50 frames "
        "from a VM of network red reached a VM of network blue")


run_scenario(test_restore, ControlFleet)
