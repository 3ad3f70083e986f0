#!/usr/bin/env python3
"""`evict` keeps a dead host's tagged VM as a stopped VM of another host. If that host lacks the
VM's network, its hand-back is refused, and `rollback --hand-back` leaves it adopted.

The VM is the only one of its network. With --control, it has no tag, so the eviction removes it.
"""

from harness import LinuxGuest, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    LinuxGuest(first)
    lost_guest = LinuxGuest(second, vni=200)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    if not is_control:
        fleet.run_overlayctl("vm", "set-tags", fleet.find_vm(lost_guest)["name"], 20, "--wait")

    second.power_off()
    wait_until(lambda: second.name in fleet.get_status()["absent_hosts"], "h2 is absent")
    print(fleet.run_overlayctl("evict", second.name, "--wait").output)
    result = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    print(result.output)
    owner = first.get_owner()
    return owner != "kernel", f"the rollback exited {result.returncode}, and {owner} has h1"


run_scenario(run_test, JoinedFleet)
