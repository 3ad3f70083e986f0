# A restore that lost only VMs of kernel VXLAN hosts goes unnoticed, and `sync` cuts them off

Status: fixed. Severity 1. Found by an independent model tester of restores.

**Observed:** `status` was clean, and `sync` deleted the entries of a VM that was added after the backup.

**Cause:** only a Hello or a running replica could reveal a restore.

**Fix:** `sync --interval` sends the revision and history ID of its last inventory with each request. The controller marks the inventory
as stale if it lacks them, and refuses the request, so the entries stay.

**Remaining gap:** the version is only in memory, so a single `sync`, a restarted one and one with `--inventory` reveal nothing. The runbook
therefore applies the current file whenever the fleet has unmanaged hosts.

**Cost:** a `sync` that outlives its fleet makes a new one look restored.

**Test:** `tests/regression/operator/restore-unseen-by-kernel-hosts.py`.
