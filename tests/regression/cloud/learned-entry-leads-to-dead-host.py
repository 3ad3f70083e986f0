#!/usr/bin/env python3
"""After an evacuation to an adopted host, an unmanaged peer keeps sending to the dead host.

The VM's first frames are dropped during the 15 s wait for its old host, so the peer's kernel keeps
the entry that it had learned. The agent does not correct a learned entry that leads to an unmanaged
host, even once the inventory has the VM on a managed one. With --control, the old host does not
die, and stops the VM instead.
"""

from cloud_setup import (CloudFleet, cut_host_power, find_vm, join_host, remove_domain, require,
                         wait_for_vm, write_domain)
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_until

TIMEOUT_S = 25


def run_test(fleet, is_control):
    old_host, new_host, peer_host = fleet.create_hosts(3)
    vm, peer = guests = [TapGuest(host) for host in (old_host, peer_host)]
    require(count_delivered(vm, peer) == 20, "kernel VXLAN delivers")
    for host in fleet.hosts:
        join_host(host)
    for guest in guests:
        write_domain(guest.host, guest)
        wait_for_vm(guest)
    new_host.take_over()

    if not is_control:
        cut_host_power(old_host)
    vm.stop_guest()
    remove_domain(old_host, vm)
    restarted = TapGuest(new_host, mac=vm.mac)
    write_domain(new_host, restarted)
    restarted.announce_address()
    wait_until(lambda: find_vm(fleet, vm.mac).get("host")
               == new_host.name, "the VM is relocated", 60)
    fleet.run_overlayctl("--timeout", 5, "wait", "--skip-absent", check=False)
    if poll_until(lambda: count_delivered(peer, restarted, 1), TIMEOUT_S):
        return False, "the peer's unicast frames reach the restarted VM"
    entry = peer_host.run_shell(
        f"bridge fdb show dev vxlan100 | grep '{vm.mac} dst' || true").strip()
    return True, (f"{TIMEOUT_S} s after the VM's relocation to {new_host.address}, it "
                  "gets no unicast "
                  f"frame from {peer_host.name}, whose entry is '{entry}'")


run_scenario(run_test, CloudFleet)
