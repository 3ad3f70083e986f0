# Ha router cut off

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: a Neutron router with `l3_ha` has a port with one MAC address on two network hosts. After a failover, the VMs of adopted hosts lose their gateway for good. With `--standby-first`, the compute host's take-over alone does that. The second port is named in `status`, but the compute host's `take-over` accepts it, and docs/platforms/openstack.md has no such limit.

**Likely cause:** Confirmed: the first report wins, and src/controller/discovery/port_step.cc:214 refuses the other port for as long as both exist.

**Test:** `tests/regression/cloud/ha-router-cut-off.py`.
