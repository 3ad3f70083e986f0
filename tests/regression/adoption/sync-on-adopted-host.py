#!/usr/bin/env python3
"""The `sync --interval` of the adoption procedure's step 2 keeps running after `take-over`.

A VM then migrates between two adopted hosts. The old host's `sync` asks the controller, and the new
host's reads the imported file. With --control, both are stopped after `take-over`.
"""

import subprocess
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BIN_DIRECTORY, BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery


def stop_processes(processes):
    for process in processes:
        process.terminate()
        process.wait()


def check_migration(fleet, is_control):
    old_host, new_host, third_host = fleet.create_hosts(3)
    for host in fleet.hosts:
        host.create_bridge(100)
    mover = TapGuest(old_host, 100, "52:54:00:00:00:01", "vnet0")
    client = TapGuest(third_host, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(format_network(100), format_vm("mover", mover), format_vm("client", client))
    processes = [
        host.start_process(
            "command", BIN_DIRECTORY / "overlay-adopt", "sync", "--host", host.name, "--interval",
            1, *options, stderr=subprocess.DEVNULL,
        )
        for host, options in ((old_host, ()), (new_host, ("--inventory", fleet.inventory_path)))
    ]
    fleet.adopt_hosts(*fleet.hosts)
    if is_control:
        stop_processes(processes)
    wait_for_delivery(client, mover)

    fleet.run_overlayctl("vm", "move", "mover", new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet0")
    time.sleep(2.5)
    precopy_count = count_delivered(client, mover, 100)

    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    mover.stop_guest()
    time.sleep(2.5)
    arrived_count = count_delivered(client, arrived, 100)

    stop_processes(processes)
    arrived.send_frame(BROADCAST_MAC, 0)
    time.sleep(5)
    final_count = count_delivered(client, arrived, 100)
    errors = [host.get_status()["error"] for host in fleet.hosts]
    return (precopy_count, arrived_count, final_count) != (100, 100, 100), (
        f"the VM got {precopy_count} of 100 frames while it still ran on the old host, "
        f"{arrived_count} of 100 on the new host, and {final_count} of 100 5 s after sync was "
        f"stopped; the hosts' errors are {errors}")


run_scenario(check_migration, AdoptionFleet)
