#!/usr/bin/env python3
"""A state disk that hangs must show as an error, and state-copy must still follow the tables.

The file system of h1's state directory is frozen for 14 s, in which two VMs are removed one after
the other. --control does not freeze it.
"""
import time

from core_setup import CoreFleet
from harness import poll_until, run_scenario, run_shell


def test_hung_disk(fleet, is_control):
    host = fleet.add_next_host()
    _, first_vm, second_vm = [fleet.add_vm(host) for _ in range(3)]
    image_path = fleet.directory / "disk"
    run_shell(f"truncate -s 16M {image_path}")
    run_shell(f"mkfs.ext4 -q {image_path}")
    run_shell(f"mount -o loop {image_path} {host.state_directory}")
    fleet.start_fleet("expanded")
    try:
        if not is_control:
            run_shell(f"fsfreeze --freeze {host.state_directory}")
        for vm in (first_vm, second_vm):
            fleet.run_overlayctl("vm", "remove", vm.name, "--wait")
            time.sleep(1)
        error = poll_until(lambda: host.get_status()["error"], 12)
        status = host.get_status()
        copy = (host.runtime_directory / "state-copy").read_bytes()
    finally:
        # A process that waits for a frozen file system cannot be killed.
        run_shell(f"fsfreeze --unfreeze {host.state_directory}", check=False)
    is_unreported = status["saved_revision"] < status["applied_revision"] and not error
    is_copy_stale = second_vm.interface.encode() in copy
    return is_unreported or is_copy_stale, (
        f"applied revision {status['applied_revision']}, saved revision "
        f"{status['saved_revision']}, error {error!r}, state-copy has the removed VM: "
        f"{is_copy_stale}")


run_scenario(test_hung_disk, CoreFleet)
