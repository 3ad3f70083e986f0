#!/usr/bin/env python3
"""After an etcd restore, `apply` must accept the current export (BK1, BK3).

Between the backup and the restore, a host is replaced by another with the same address. A second
restore follows a host's change of address, and a third its hand-back and exemption. With
--control, each backup is saved after the change.
"""

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import poll_until, run_scenario, wait_until


def replace_host(fleet):
    fleet.get_host("h3").kill_daemon()
    fleet.run_overlayctl("evict", "h3", "--wait")
    fleet.run_overlayctl("host", "add", "h3-new", "--address", "127.0.1.3")
    fleet.start_host("h3-new", 3)


def change_address(fleet):
    fleet.get_host("h4").kill_daemon()
    fleet.run_overlayctl("host", "remove", "h4")
    fleet.run_overlayctl("host", "add", "h4", "--address", "127.0.1.14")
    fleet.start_host("h4", 14)


def exempt_host(fleet):
    fleet.run_overlayctl("host", "unmanage", "h5", "--wait")
    fleet.get_host("h5").kill_daemon()
    fleet.run_overlayctl("host", "set", "h5", "--exempt", "true")
    fleet.run_overlayctl("stage", "committed", "--all", "--wait")


def test_restores(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in range(1, 6)) +
        format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
        format_vm("vm2", "shop", "h2", 2))
    for number in range(1, 6):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    refusals = {}
    for index, change in enumerate([replace_host, change_address, exempt_host]):
        if not is_control:
            fleet.save_backup()
        change(fleet)
        fleet.run_overlayctl("wait")
        if is_control:
            fleet.save_backup()
        fleet.run_overlayctl("vm", "set-tags", "vm1", index + 1, "--wait")
        current_inventory = fleet.export_inventory()
        fleet.run_etcdctl("snapshot", "save", fleet.directory / "current.db")
        fleet.destroy_etcd()
        fleet.restore_backup()
        wait_until(
            lambda: fleet.get_status().get("is_inventory_stale"), "status reports the restore"
        )
        poll_until(lambda: fleet.get_status().get("is_recovering"), 4)
        result = fleet.apply_text(current_inventory, "--wait", "--skip-absent", check=False)
        if result.returncode != 0:
            refusals[change.__name__] = result.returncode
            # The next case needs a current store.
            (fleet.directory / "current.db").replace(fleet.directory / "backup.db")
            fleet.kill_controllers()
            fleet.destroy_etcd()
            fleet.restore_backup()
            fleet.launch_controllers()
        fleet.run_overlayctl("wait")
    return (bool(refusals), f"apply refused the current export after {len(refusals)} of 3 etcd "
                            f"restores; exit statuses: {refusals}")


run_scenario(test_restores, ControlFleet)
