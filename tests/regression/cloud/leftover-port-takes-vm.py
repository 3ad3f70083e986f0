#!/usr/bin/env python3
"""A firewall bridge that a Proxmox guest has left behind takes the VM at its next restart.

The source's QEMU is killed at the end of a migration, so pve-bridgedown does not run, and the
firewall bridge stays without a TAP device. The guest later stops and starts on its new node. With
--control, the firewall bridge is deleted.
"""

from cloud_setup import CloudFleet, find_vm, get_host_status, join_host, require, wait_for_vm
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_until
from proxmox_setup import FIREWALL_LAYOUT, ProxmoxCluster, start_qemu

TIMEOUT_S = 40


def run_test(fleet, is_control):
    old_host, new_host, peer_host = fleet.create_hosts(3, FIREWALL_LAYOUT)
    cluster = ProxmoxCluster(fleet)
    for host in fleet.hosts:
        join_host(host)
    fleet.adopt_hosts()
    vm, peer = TapGuest(old_host), TapGuest(peer_host)
    for guest in (vm, peer):
        cluster.write_guest(guest, guest.host)
        wait_for_vm(guest)

    def exchanges_frames(guest):
        return count_delivered(guest, peer, 1) and count_delivered(peer, guest, 1)

    cluster.write_guest(vm, old_host, is_locked=True)
    migrated = start_qemu(new_host, vm)
    wait_until(lambda: fleet.get_status()["moving_vms"], "the move is armed")
    cluster.write_guest(vm, new_host, is_locked=True)
    wait_until(lambda: exchanges_frames(migrated), "the guest has arrived")
    if is_control:
        vm.delete_guest()
    else:
        vm.stop_guest()
    cluster.write_guest(vm, new_host)
    fleet.run_overlayctl("wait", "--moves")
    require(poll_until(lambda: exchanges_frames(migrated), 10), "the migrated VM has a network")

    migrated.delete_guest()
    poll_until(lambda: find_vm(fleet, vm.mac).get("host") != new_host.name, 3)
    restarted = start_qemu(new_host, vm)
    if poll_until(lambda: exchanges_frames(restarted), TIMEOUT_S):
        return False, "the restarted VM exchanges frames with its peer"
    return True, (f"the restarted VM has no network after {TIMEOUT_S} s; "
                  f"{new_host.name}'s error: {get_host_status(new_host)['error']}")


run_scenario(run_test, CloudFleet)
