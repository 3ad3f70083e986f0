# After a restore, `status` and the inventory can disagree for good on whether a host is managed

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** the backup predates a host's adoption. The recovery applies `export --stale`, as the runbook offers.

**Observed:** `status` says "0 unmanaged", while `export`, the source of the hosts' tables, has `managed = false`.
`stage committed` succeeds, and in one further run so did `contracted` and `finalize`. By the code, the path check skips
that host, and it has no witnesses.

**Cause:** the readback made the host managed in the rollout only, and the recovery reconciled only hosts
whose entry changed.

**Fix:** the recovery reconciles every host. `export --stale` lists a host that was read back above `legacy`
as managed, and `apply` refuses a file that does not.

**Cost:** none.

**Test:** `tests/regression/control/restore-hides-unmanaged-host.py`.
