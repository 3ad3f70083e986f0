# A very large table update delays every tenant

Status: fixed for a network that is new to the host; [other updates](large-table-removal-delays-tenants.md) remain. Severity 3. A documented limit that breaks P7.

**Observed.** A host that gained a network of 100,000 VMs delayed another tenant by 192 ms, against 9 ms for a network of 10, on a loaded machine. Nothing was lost.

**Cause.** Each worker applies an update in one call of `Engine::apply_tables`.

**Fix.** Each worker builds the new networks, their peers and a new VM index aside, 512 VMs at a time, and forwards with its old tables in between. The update then links them
in one step. The longest delay fell from 147 and 242 ms to 4.4 to 5.2 ms (4 runs), against 3.3 and 9.1 ms for a network of 10.

**Rejected.** Applying slices directly would give a gateway the frames of a VM that is not yet added, and grant leases to new hosts too early.

**Cost.** A second VM index during such an update. VMs that are local, moving or have further addresses are still added in the last step.

**Test.** `tests/regression/stress/large-table-update-delays-tenants.py` and `TableStaging.*`.
