# A table update that removes or changes very many VMs delays every tenant

Status: open. Severity 3. The remainder of [large-table-update-delays-tenants](large-table-update-delays-tenants.md).

**Observed.** A host that lost a network of 100,000 VMs delayed another tenant by 85 and 104 ms.

**Cause.** Only new networks are built between frames. A removal, a changed snapshot, and the search for a large network's broadcast receivers still run in one step.

**Test.** `tests/regression/stress/large-table-removal-delays-tenants.py`, an expected failure.
