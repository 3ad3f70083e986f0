#!/usr/bin/env python3
"""While hosts are joining, an incoming migration diverts a running VM's frames.

No host is adopted. The VM migrates from a host that has not joined yet, so the destination's port
adds it to the inventory at once, and the agents point the kernels' entries at the waiting QEMU. The
VM has been idle for the ageing time, so no kernel has learned it. With --control, the migration
does not begin.
"""

import time

from cloud_setup import CloudFleet, join_host, require, run_hook, wait_for_vm, write_domain
from harness import TapGuest, count_delivered, run_scenario


def run_test(fleet, is_control):
    source, destination, bystander = fleet.create_hosts(3)
    vm, neighbor, peer = map(TapGuest, fleet.hosts)

    def count_frames():
        return [count_delivered(sender, vm) for sender in (neighbor, peer)]

    for guest in (neighbor, peer):
        join_host(guest.host)
        write_domain(guest.host, guest)
        wait_for_vm(guest)
    require(count_frames() == [20, 20], "kernel VXLAN delivers")
    if not is_control:
        waiting_qemu = TapGuest(destination, mac=vm.mac)
        write_domain(destination, waiting_qemu, "migration in")
        if run_hook(destination, waiting_qemu).returncode != 0:
            return False, "the hook cancels the migration"
    # The guest's memory is being copied.
    time.sleep(2)
    counts = count_frames()
    return counts != [20, 20], (
        f"the VM runs on {source.name}, and gets {counts[0]} of 20 frames from {destination.name} "
        f"and {counts[1]} of 20 from {bystander.name}")


run_scenario(run_test, CloudFleet)
