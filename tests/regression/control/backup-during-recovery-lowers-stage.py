#!/usr/bin/env python3
"""Restoring a backup that was saved during a recovery must lower no confirmed stage (B4, BK2).

After a first restore, the operator saves a new backup while h3 has yet to rejoin. h3 rejoins, the
fleet goes to `contracted`, and that backup is restored. h3 then rejoins before h1 and h2. With
--control, the backup is saved after h3 has rejoined.
"""
import time

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario, wait_until

HOST_NAMES = ["h1", "h2", "h3"]


def test_restore(fleet, is_control):
    def wait_for_readback(*pending_names):
        def is_read_back():
            status = fleet.get_status()
            return (
                status.get("connected_host_count") == len(HOST_NAMES) - len(pending_names)
                and status["is_recovering"] == bool(pending_names)
            )

        wait_until(is_read_back, f"only {pending_names} have yet to rejoin")

    def restore_store():
        fleet.kill_controllers()
        fleet.destroy_etcd()
        fleet.restore_backup()
        fleet.launch_controllers()

    fleet.start_control_plane()
    inventory = format_network("shop", 100)
    for number, name in enumerate(HOST_NAMES, 1):
        inventory += format_host(name, number) + format_vm(f"vm{number}", "shop", name, number)
    fleet.apply_text(inventory)
    fleet.save_backup()
    for number, name in enumerate(HOST_NAMES, 1):
        fleet.start_host(name, number)
    fleet.run_overlayctl("stage", "expanded", "--all", "--wait")

    fleet.disconnect_hosts("h3")
    restore_store()
    wait_for_readback("h3")
    if not is_control:
        fleet.save_backup()
    fleet.disconnect_hosts()
    wait_for_readback()
    if is_control:
        fleet.save_backup()
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait", timeout=40)

    # Makes deterministic an order that the hosts' reconnect backoff of up to 2 s also gives.
    fleet.disconnect_hosts("h1", "h2")
    restore_store()
    wait_until(
        lambda: fleet.get_host("h3").get_status()["assignment"]["epoch"]
        and "detect-restore" in fleet.run_overlayctl("audit", is_quiet=True).stdout
        and fleet.get_host_states()["h3"]["is_connected"],
        "h3 has rejoined",
    )
    time.sleep(3)
    fleet.disconnect_hosts()
    wait_for_readback()
    time.sleep(5)
    fleet.run_overlayctl("audit")
    fleet.run_overlayctl("status")
    stages = {name: fleet.get_host_stage(name) for name in HOST_NAMES}
    return (
        set(stages.values()) != {"contracted"},
        f"every host had confirmed contracted; stages after the restore: {stages}",
    )


run_scenario(test_restore, ControlFleet)
