# Restore undoes hand back

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The snapshot precedes `rollback --hand-back`, and the restore uses `export --stale`. All hosts adopt themselves again without a check, although their own tables call them unmanaged. A routed bridge is cut off.

**Cause:** The file's `managed` overruled the host's own tables, and a managed host with an adopted VM adopts itself.

**Fix:** A host whose tables are newer than the file keeps its owner, in both directions. See [owners.md](../owners.md#a-recovery).

**Test:** `tests/regression/operator/restore-undoes-hand-back.py`.
