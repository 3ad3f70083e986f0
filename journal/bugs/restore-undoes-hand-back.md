# Restore undoes hand back

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The snapshot precedes `rollback --hand-back`, and the restore uses `export --stale`. All hosts adopt themselves again without a check, although their own tables call them unmanaged. A routed bridge is cut off.

**Likely cause:** `export --stale` corrects only hosts that were adopted since the snapshot: src/controller/operator_service.cc:360, src/daemon/adopted/adopted_ports.cc:265. Read.

**Test:** `tests/regression/operator/restore-undoes-hand-back.py`.
