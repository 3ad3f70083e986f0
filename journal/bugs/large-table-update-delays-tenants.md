# A very large table update delays every tenant

Status: open. Severity 3. A documented limit that breaks P7.

**Observed.** A host that gained a network of 100,000 VMs delayed another tenant by 192 ms, against 9 ms for a network of 10, on a loaded machine. Nothing was lost.

**Cause.** Each worker applies an update in one call of `Engine::apply_tables`.

**Not attempted.** Forwarding between slices of an update would use partial tables: a gateway would get the frames of a VM that is not yet added, and replies would
claim a revision that is incomplete. A fix must build a new network aside and link it in one step.

**Test.** `tests/regression/stress/large-table-update-delays-tenants.py`, an expected failure.
