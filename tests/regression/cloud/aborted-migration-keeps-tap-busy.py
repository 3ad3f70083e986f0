#!/usr/bin/env python3
"""A VM that is destroyed during its live migration cannot start again at once.

overlayd keeps the old TAP device open for 1 to 2 s after QEMU has exited, so libvirt cannot create
a device of the same name. Nova and Proxmox use fixed names, and a hard reboot is a destruction and
an immediate start. With --control, the hosts are not adopted.
"""

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, require
from harness import run_scenario, wait_until
from libvirt_setup import (GUEST_MAC, format_domain_xml, get_uri, make_migration_arguments,
                           run_virsh, start_libvirtd)

ATTEMPT_COUNT = 3


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2)
    start_libvirtd(h1, h2)
    if not is_control:
        fleet.adopt_hosts()
    run_virsh(h1, "define", "/dev/stdin", input_text=format_domain_xml())
    run_virsh(h1, "start", "guest")
    # On a busy machine, the start can take longer than overlayd keeps the device.
    for _ in range(ATTEMPT_COUNT):
        wait_until(lambda: find_vm(fleet, GUEST_MAC) and not fleet.get_status()["moving_vms"],
                   "the VM is reported and does not move")
        migration = h1.start_process("migrate", "virsh", "--connect", get_uri(h1),
                                     *make_migration_arguments(h2, "--bandwidth=1"))
        wait_until(lambda: fleet.get_status()["moving_vms"], "the move is armed")
        fleet.run_overlayctl("wait")
        result = run_virsh(h1, "destroy guest; start guest", check=False)
        if result.returncode != 0:
            require("already exists" in result.stderr, f"no other error occurs: {result.stderr}")
            return True, " ".join(result.stderr.split())
        migration.wait(30)
    return False, f"the VM has started again {ATTEMPT_COUNT} times"


run_scenario(run_test, CloudFleet)
