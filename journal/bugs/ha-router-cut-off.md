# Ha router cut off

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: a Neutron router with `l3_ha` has a port with one MAC address on two network hosts. After a failover, the VMs of adopted hosts lose their gateway for good. With `--standby-first`, the compute host's take-over alone does that. The second port is named in `status`, but the compute host's `take-over` accepts it, and docs/platforms/openstack.md has no such limit.

**Cause:** The first report of an address won, and every other port was refused for as long as both existed.

**Fix:** A chosen address of a reported VM goes to its last sender, and each other port has a placeholder. [The decision](../present-reports.md) has the costs.

**Test:** `tests/regression/cloud/ha-router-cut-off.py`.
