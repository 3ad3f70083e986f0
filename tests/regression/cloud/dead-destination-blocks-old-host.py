#!/usr/bin/env python3
"""A VM whose new host dies just after a migration gets no network on its old host.

The network has an unmanaged host, so the move lasts for 2 s after the arrival. The new host loses
power in that time, and the cloud restarts the VM on the old one. The controller ignores that port
without a refusal. With --control, the new host dies after the move has finished.
"""

from cloud_setup import (CloudFleet, create_reporting_hosts, cut_host_power, find_vm, remove_domain,
                         require, run_hook, wait_for_vm, write_domain)
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_until

# The controller needs 7 s to find the host absent, and then waits 15 s.
TIMEOUT_S = 60


def run_test(fleet, is_control):
    old_host, new_host, unmanaged_host = create_reporting_hosts(fleet, 3)
    fleet.adopt_hosts(old_host, new_host)
    vm, neighbor, peer = guests = [TapGuest(host) for host in (old_host, old_host, unmanaged_host)]
    for guest in guests:
        write_domain(guest.host, guest)
        wait_for_vm(guest)

    write_domain(old_host, vm, "migration out")
    migrated = TapGuest(new_host, mac=vm.mac)
    write_domain(new_host, migrated, "migration in")
    require(run_hook(new_host, migrated).returncode == 0, "the hook admits the migration")

    def is_arrival_recorded():
        migrated.announce_address()
        return "recorded the arrival" in fleet.run_overlayctl("audit").stdout

    wait_until(is_arrival_recorded, "the arrival is recorded")
    if is_control:
        fleet.run_overlayctl("wait", "--moves")
    cut_host_power(new_host)
    require(is_control or fleet.get_status()["moving_vms"], "the host dies before the move ends")
    vm.stop_guest()
    remove_domain(old_host, vm)
    migrated.stop_guest()

    restarted = TapGuest(old_host, mac=vm.mac)
    write_domain(old_host, restarted)

    def exchanges_frames():
        return all(count_delivered(restarted, other, 1) and count_delivered(other, restarted, 1)
                   for other in (neighbor, peer))

    if poll_until(exchanges_frames, TIMEOUT_S):
        return False, "the restarted VM exchanges frames with its peers"
    return True, (f"the VM has no network on {old_host.name} {TIMEOUT_S} s after {new_host.name} "
                  f"died; the inventory has it on {find_vm(fleet, vm.mac)['host']}; moving VMs: "
                  f"{fleet.get_status()['moving_vms']}")


run_scenario(run_test, CloudFleet)
