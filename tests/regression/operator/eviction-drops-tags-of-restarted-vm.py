#!/usr/bin/env python3
"""The procedure for a dead host in docs/maintenance.md gives a VM that has restarted on
another host the network's default tags, so the rule that denied it no longer applies.

That page says that hosts which report their ports need no `vm move` before `evict`. The VM's new
port is reported before the eviction, but the controller grants it the VM only after 15 s. With
--control, the eviction waits for that.
"""

import time

from harness import LinuxGuest, poll_until, run_scenario, wait_until
from joined_fleet import JoinedFleet

DENIED_TAG = 66


def run_test(fleet, is_control):
    first, second, third = fleet.create_hosts(3)
    server, denied_guest = LinuxGuest(first), LinuxGuest(third)
    second.create_network(100)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    denied_guest.wait_for_ping(server.ipv4)
    fleet.run_overlayctl("network", "set", "vni-100", f"--rule=deny:{DENIED_TAG}:any", "--wait")
    vm_name = fleet.find_vm(denied_guest)["name"]
    fleet.run_overlayctl("vm", "set-tags", vm_name, DENIED_TAG, "--wait")
    assert not denied_guest.can_ping(server.ipv4)

    third.power_off()
    wait_until(lambda: third.name in fleet.get_status()["absent_hosts"], "h3 is absent")
    restarted_guest = LinuxGuest(second, mac=denied_guest.mac)
    time.sleep(5)
    if is_control:
        fleet.wait_for_vm(restarted_guest)
    result = fleet.run_overlayctl("evict", third.name, "--wait", check=False)
    print(f"evict: exit status {result.returncode}\n{result.output}")
    vm = fleet.wait_for_vm(restarted_guest)
    is_delivered = poll_until(lambda: restarted_guest.can_ping(server.ipv4), 5)
    return is_delivered, (f"the restarted VM has the tags {vm.get('tags', [])}, and its ping was "
                          f"{'answered' if is_delivered else 'denied'}")


run_scenario(run_test, JoinedFleet)
