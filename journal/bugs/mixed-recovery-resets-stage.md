# With one controller of 0.3.0, a recovery drops every host from `contracted` to `legacy`

Status: fixed. Severity 1. Found by an independent model tester of restores.

**Cause:** the newer replica raised the epoch for the recovery. The `apply` of 0.3.0 then added the hosts above that epoch without
`needs_readback`, so their saved assignments looked like old disks.

**Fix:** a log entry that marks the inventory as stale has schema version 2, on which a replica of 0.3.0 exits before it can commit.

**Cost:** after a recovery, controllers of 0.3.0 cannot start until checkpoints have replaced that entry.

**Test:** `tests/regression/control/mixed-recovery-resets-stage.py`, and `tests/control/test_recovery.py`.
