# After a restore, `status` and the inventory can disagree for good on whether a host is managed

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** the backup predates a host's adoption. The recovery applies `export --stale`, as the runbook offers.

**Observed:** `status` says "0 unmanaged", while `export`, the source of the hosts' tables, has `managed = false`.
`stage committed` succeeds, and in one further run so did `contracted` and `finalize`. By the code, the path check skips
that host, and it has no witnesses.

**Cause:** `read_back_assignment` (src/protocol/rollout.cc:158) sets `is_managed` in the rollout only. `edit_inventory`
reconciles the two only for hosts whose record changes.

**Test:** `tests/regression/control/restore-hides-unmanaged-host.py`, an expected failure.
