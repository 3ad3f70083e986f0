#!/usr/bin/env python3
"""A VM whose host dies during a live migration gets no network on the host that restarts it.

The migration's destination keeps its waiting QEMU, because nothing closes the connection from the
dead host. Proxmox HA moves the configuration to a third node and starts the VM there. With
--control, the waiting QEMU ends.
"""

from cloud_setup import (CloudFleet, cut_host_power, get_host_status, join_host, require,
                         wait_for_vm)
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_until
from proxmox_setup import LAYOUT, ProxmoxCluster

# The controller needs 7 s to find the host absent, and then waits 15 s.
TIMEOUT_S = 60


def run_test(fleet, is_control):
    source, destination, third = fleet.create_hosts(3, LAYOUT)
    cluster = ProxmoxCluster(fleet)
    for host in fleet.hosts:
        join_host(host)
    fleet.adopt_hosts()
    vm, peer = TapGuest(source), TapGuest(destination)
    for guest in (vm, peer):
        cluster.write_guest(guest, guest.host)
        wait_for_vm(guest)
    require(poll_until(lambda: count_delivered(vm, peer, 1), 10), "the VM reaches its peer")

    cluster.write_guest(vm, source, is_locked=True)
    waiting_qemu = TapGuest(destination, mac=vm.mac, port=vm.port)
    wait_until(lambda: fleet.get_status()["moving_vms"], "the move is armed")
    cut_host_power(source)
    vm.stop_guest()
    if is_control:
        waiting_qemu.stop_guest()
    cluster.write_guest(vm, third)
    restarted = TapGuest(third, mac=vm.mac, port=vm.port)
    if poll_until(lambda: count_delivered(restarted, peer, 1) and
                  count_delivered(peer, restarted, 1),
                  TIMEOUT_S):
        return False, "the restarted VM exchanges frames with its peer"
    return True, (f"the restarted VM has no network {TIMEOUT_S} s after its host died; "
                  f"{third.name}'s error: {get_host_status(third)['error']}")


run_scenario(run_test, CloudFleet)
