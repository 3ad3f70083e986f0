#!/usr/bin/env python3
"""A hung state disk must not block a handover, and the newest state must be the one that it keeps.

The file system of h1's state directory is frozen. Each of two handovers follows the removal of a
VM, and a third VM is removed afterward. --control does not freeze it.
"""

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario, run_shell, wait_until


def test_hung_disk(fleet, is_control):
    host, peer = fleet.add_next_host(), fleet.add_next_host()
    source, destination = fleet.add_vm(host), fleet.add_vm(peer)
    removed_vms = [fleet.add_vm(host) for _ in range(3)]
    image_path = fleet.directory / "disk"
    run_shell(f"truncate -s 16M {image_path}")
    run_shell(f"mkfs.ext4 -q {image_path}")
    run_shell(f"mount -o loop {image_path} {host.state_directory}")
    fleet.start_fleet("expanded")
    stream = UdpFrameStream(source, destination)
    try:
        if not is_control:
            run_shell(f"fsfreeze --freeze {host.state_directory}")
        for count, vm in enumerate(removed_vms[:2], 1):
            fleet.run_overlayctl("vm", "remove", vm.name, "--wait")
            successor = host.launch_daemon("--handover")
            # The old process cannot be reaped before the disk answers.
            wait_until(
                lambda: successor.poll() is not None
                or host.read_log().count("handed over to process") == count,
                "a handover", 40,
            )
            if successor.poll() is not None:
                return True, f"handover {count} exited {successor.returncode}"
        fleet.run_overlayctl("vm", "remove", removed_vms[2].name, "--wait")
        # An old process that kept its descriptors would keep the device.
        links = run_shell("ip link") + run_shell("ip -all netns exec ip link")
    finally:
        run_shell(f"fsfreeze --unfreeze {host.state_directory}", check=False)
        stream.finish_stream()
    revision = host.get_status()["applied_revision"]
    wait_until(lambda: host.get_status()["saved_revision"] == revision, "the save", 20)
    is_stale = removed_vms[2].interface.encode() in (host.state_directory / "state").read_bytes()
    lost_count = len(stream.send_times) - len(stream.deliveries)
    has_device = removed_vms[2].interface + ":" in links
    return is_stale or has_device or lost_count != 0, (
        f"{lost_count} frames lost, the state file has the removed VM: {is_stale}, its device "
        f"remains: {has_device}")


run_scenario(test_hung_disk, CoreFleet)
