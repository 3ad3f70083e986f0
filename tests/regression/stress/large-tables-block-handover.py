#!/usr/bin/env python3
"""A host with large tables and 8 workers cannot be handed over.

h1 shares a network with 249,000 VMs (1,000 with --control), which is within the inventory's limits.
"""

from harness import IS_CONTROL, run_scenario
from stress_setup import StressFleet, make_vm

VM_COUNT = 1000 if IS_CONTROL else 249_000
HOST_COUNT = 1000


def test_handover(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "tenant")] + [
        make_vm(100 + index, 2 + index % (HOST_COUNT - 1), "tenant", "vhost-user", tags=[1, 2])
        for index in range(VM_COUNT)
    ]
    fleet.apply_inventory(HOST_COUNT, [{"name": "tenant", "vni": 1}], vms)
    host = fleet.start_host(1, "workers = 8")
    exit_status = host.attempt_handover(timeout_s=60)
    print("\n".join(host.read_log().splitlines()[-4:]))
    return exit_status != 0, (
        f"with {VM_COUNT} VMs in the tables and "
        f"8 workers, the handover exited {exit_status}"
    )


run_scenario(test_handover, StressFleet)
