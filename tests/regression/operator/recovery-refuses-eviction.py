#!/usr/bin/env python3
"""Docs/maintenance.md says to evict a dead host first if the `apply` of a restore is
refused for its VNIs. That eviction is refused too, and asks for the `apply`.

Since the snapshot, a network was replaced by another with the same VNI, and then one of its hosts
died. With --control, that host stays alive.
"""

from harness import LinuxGuest, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    fleet.run_overlayctl("network", "add", "old-shop", "--vni=100")
    guests = [LinuxGuest(first), LinuxGuest(second)]
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.save_backup()
    for guest in guests:
        guest.delete_guest()
    wait_until(lambda: fleet.get_status()["vm_count"] == 0, "the VMs are removed")
    fleet.run_overlayctl("network", "remove", "old-shop", "--wait")
    fleet.run_overlayctl("network", "add", "new-shop", "--vni=100", "--wait")
    text = fleet.run_overlayctl("export").stdout
    if not is_control:
        second.power_off()

    fleet.restore_etcd()
    result = fleet.apply_text(text, "--timeout=15", "--wait", "--skip-absent", check=False)
    print(result.output)
    if result.returncode != 3:
        return False, f"apply exited {result.returncode}"
    eviction = fleet.run_overlayctl("evict", second.name, check=False)
    print(eviction.output)
    return eviction.returncode == 3, f"apply exited 3, and evict exited {eviction.returncode}"


run_scenario(run_test, JoinedFleet)
