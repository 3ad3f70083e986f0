#!/usr/bin/env python3
"""The live migration of a paused VM leaves its move armed until the guest is resumed.

A paused QEMU sends no announcement, and only a frame ends a move. Meanwhile the libvirt hook
cancels every further migration of the VM, and both hosts refuse `take-over`. The hosts are
unmanaged, and run the real libvirtd. With --control, the VM is not paused.
"""

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, require
from harness import poll_until, run_scenario, wait_until
from libvirt_setup import GUEST_MAC, format_domain_xml, migrate_domain, run_virsh, start_libvirtd

TIMEOUT_S = 20


def run_test(fleet, is_control):
    h1, h2, h3 = create_reporting_hosts(fleet, 3)
    start_libvirtd(h1, h2, h3)
    run_virsh(h1, "create", "/dev/stdin", input_text=format_domain_xml())
    wait_until(lambda: find_vm(fleet, GUEST_MAC), "the VM is reported")
    if not is_control:
        run_virsh(h1, "suspend", "guest")
    result = migrate_domain(h1, h2)
    require(result.returncode == 0, f"the first migration succeeds: {result.output}")
    poll_until(lambda: not fleet.get_status()["moving_vms"], TIMEOUT_S)

    failures = []
    if (result := h1.take_over(check=False)).returncode != 0:
        failures.append(
            f"the take-over of the empty old host fails: {result.output.split(':')[-1]}")
    if (result := migrate_domain(h2, h3)).returncode != 0:
        failures.append(f"the next migration fails: {result.output.split('error:')[-1]}")
    if not failures:
        return False, "the move has ended, and the take-over and the next migration succeed"
    return True, " ".join(f"{TIMEOUT_S} s after the migration, {'; '.join(failures)}".split())


run_scenario(run_test, CloudFleet)
