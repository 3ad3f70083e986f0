#!/usr/bin/env python3
"""A running Proxmox guest with a leftover `lock: migrate` is never added, and no error says so.

A migration task that is killed leaves that lock until `qm unlock`, while the guest keeps running.
The guest's host joins, and another host is adopted without --force. With --control, there is no
lock.
"""

from cloud_setup import CloudFleet, find_vm, get_host_status, join_host, require, wait_for_vm
from harness import TapGuest, count_delivered, poll_until, run_scenario
from proxmox_setup import LAYOUT, ProxmoxCluster

TIMEOUT_S = 20


def run_test(fleet, is_control):
    h1, h2 = fleet.create_hosts(2, LAYOUT)
    cluster = ProxmoxCluster(fleet)
    peer, vm = TapGuest(h1), TapGuest(h2)
    cluster.write_guest(peer, h1)
    cluster.write_guest(vm, h2, is_locked=not is_control)
    for host in fleet.hosts:
        join_host(host)
    wait_for_vm(peer)

    def exchanges_frames():
        return count_delivered(vm, peer, 1) and count_delivered(peer, vm, 1)

    require(exchanges_frames(), "kernel VXLAN delivers")
    poll_until(lambda: find_vm(fleet, vm.mac), 6)
    if (result := h1.take_over(check=False)).returncode == 3:
        return False, f"the take-over is refused: {result.output.strip()}"
    require(result.returncode == 0, f"the take-over succeeds: {result.output}")
    if poll_until(exchanges_frames, TIMEOUT_S):
        return False, "the guest exchanges frames with the adopted host"
    errors = [get_host_status(host)["error"] for host in fleet.hosts]
    return True, (f"the guest of h2 has exchanged no frame with h1 for {TIMEOUT_S} s since h1's "
                  f"take-over; its entry: {find_vm(fleet, vm.mac)}; host errors: {errors}")


run_scenario(run_test, CloudFleet)
