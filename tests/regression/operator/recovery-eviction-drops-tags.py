#!/usr/bin/env python3
"""An eviction during a restore removes the dead host's declared VMs. One that restarts on another
host returns with the network's default tags, so the rule that denied it no longer applies.

The file that completes the restore has the VM with its tag. With --control, the eviction follows
that `apply`.
"""

from harness import LinuxGuest, poll_until, run_scenario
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
    fleet.save_backup()
    vm_name = fleet.find_vm(denied_guest)["name"]
    fleet.run_overlayctl("vm", "set-tags", vm_name, DENIED_TAG, "--wait")
    assert not denied_guest.can_ping(server.ipv4)
    text = fleet.run_overlayctl("export").stdout

    third.power_off()
    fleet.restore_etcd()
    if not is_control:
        print(fleet.run_overlayctl("evict", third.name).output)
    print(fleet.apply_text(text, "--wait", "--skip-absent").output)
    if is_control:
        print(fleet.run_overlayctl("evict", third.name, "--wait").output)

    restarted_guest = LinuxGuest(second, mac=denied_guest.mac)
    vm = fleet.wait_for_vm(restarted_guest)
    is_delivered = poll_until(lambda: restarted_guest.can_ping(server.ipv4), 5)
    return is_delivered, (f"the restarted VM has the tags {vm.get('tags', [])}, and its ping was "
                          f"{'answered' if is_delivered else 'denied'}")


run_scenario(run_test, JoinedFleet)
