#!/usr/bin/env python3
"""The package of release 0.4.0 is installed on an adopted host that has joined with this release.
The handover succeeds, but the drop-in adoption.conf and the unit of 0.4.0 together lack `bpf`,
so the guests are cut off. The installed libvirt hook also fails with that overlay-adopt.

The host has the drop-in and the hook of 0.5.0 when this package is installed.
With --control, this release's package is installed again.
"""

import os
import time
from pathlib import Path

from harness import run_command
from package_setup import (DOMAIN_XML, GUEST_ADDRESS, PROJECT_DIRECTORY, build_package,
                           run_package_scenario)

PREVIOUS_RELEASE = Path(os.environ.get("PREVIOUS_RELEASE", "build/previous-release/bin")).resolve()
PREVIOUS_COMMIT = "90cc6a2"
JOIN_COMMIT = "fb0903a8"
COPY_PATHS = {
    "packaging/examples/adoption.conf": "/etc/systemd/system/overlayd.service.d/adoption.conf",
    "src/adopt/libvirt-hook": "/etc/libvirt/hooks/qemu.d/overlay",
}


def run_test(fleet, is_control):
    source_directory = fleet.directory / "previous-source"
    source_directory.mkdir()
    run_command("sh", "-c", f"git archive {PREVIOUS_COMMIT} packaging src/adopt/libvirt-hook | "
                f"tar -x -C {source_directory}", cwd=PROJECT_DIRECTORY)
    build_package(fleet.directory / "previous.deb", PREVIOUS_RELEASE, source_directory)
    machine = fleet.create_machine()
    machine.start_namespace_guest()
    fleet.join_machine()
    fleet.adopt_machine()
    for source_path, path in COPY_PATHS.items():
        text = run_command("git", "show", f"{JOIN_COMMIT}:{source_path}", cwd=PROJECT_DIRECTORY)
        machine.write_file(path, text.stdout.rstrip("\n"), "755" if "hook" in path else "644")
    machine.run_shell("dpkg -i /overlay.deb")
    fleet.peer_guest.wait_for_ping(GUEST_ADDRESS)

    machine.run_shell(f"dpkg -i /{'overlay' if is_control else 'previous'}.deb")
    # The classifier delivers for up to 5 s without overlayd.
    time.sleep(10)
    is_reachable = fleet.can_reach_guest(15)
    machine.write_file("/guest.xml", DOMAIN_XML.format(interface=""))
    status, output = machine.run_script("virsh create /guest.xml")
    print(output, machine.run_shell("overlayd status | grep -E '^(version|error)'"))
    return not is_reachable or status != 0, (
        f"the guest is reachable: {is_reachable}; `virsh create` exited {status}")


run_package_scenario(run_test)
