#!/usr/bin/env python3
"""A VM migrates from a kernel VXLAN host to an adopted one, without any fault. The broadcasts of
the adopted host's other guest must reach the kernel host's other guest once. Neither of those two
moves. With --control, the VM migrates only between the two kernel hosts."""

import time

from harness import SetupError, run_scenario
from recorded_fleet import RecordedFleet, Vm


def test_move(fleet, is_control):
    fleet.create_fleet(3)
    kernel_host, adopted_host, other_kernel_host = fleet.hosts
    vm = Vm(fleet, 100, 1, kernel_host)
    bystander, sender = Vm(fleet, 100, 2, kernel_host), Vm(fleet, 100, 3, adopted_host)
    Vm(fleet, 100, 4, other_kernel_host)
    fleet.start_hosts({})
    fleet.adopt_hosts([adopted_host])
    fleet.add_flow(sender, None, 1000, name="broadcast")
    for host in [other_kernel_host if is_control else adopted_host, kernel_host] * 2:
        time.sleep(1)
        if not vm.migrate_guest(host):
            raise SetupError("the libvirt hook has cancelled the migration")
        fleet.run_overlayctl("wait", "--moves")
    checker = fleet.judge_record()
    kinds = [entry.kind for entry in checker.violations
             if entry.receiver == bystander.index and entry.kind != "late"]
    return bool(kinds), (
        f"the guest that did not move got {kinds.count('repeated')} broadcasts twice, "
        f"and {len(kinds) - kinds.count('repeated')} were lost or reordered")


run_scenario(test_move, RecordedFleet, timeout_s=115)
