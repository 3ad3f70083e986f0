#!/usr/bin/env python3
"""`overlayctl wait --moves` with a host's credentials prints the names of moving VMs in
networks that the host does not have. A reported VM's name contains its VNI and its MAC address.

With --control, no VM is moving.
"""

from harness import LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second, third = fleet.create_hosts(3)
    LinuxGuest(first, vni=100)
    foreign_guest = LinuxGuest(second, vni=200)
    LinuxGuest(third, vni=200)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    name = fleet.find_vm(foreign_guest)["name"]
    if not is_control:
        fleet.run_overlayctl("vm", "move", name, third.name, "--wait")
    result = fleet.run_overlayctl(f"--credentials={first.credentials}", "--timeout=2", "wait",
                                  "--moves", check=False)
    print(result.output)
    is_named = name in result.output
    return is_named, f"h1's credentials {'read' if is_named else 'did not read'} the name {name}"


run_scenario(run_test, JoinedFleet)
