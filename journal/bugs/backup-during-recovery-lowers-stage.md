# Restoring a backup that was saved during a recovery starts no readback

Status: fixed. Severity 1. Found by an independent model tester of the fixes to restores.

**Trigger:** a backup is saved while a host is in `needs_readback`, the fleet advances, and that backup is
restored.

**Observed:** the first host to rejoin was lowered from `contracted`.

**Cause:** the backup's unfinished recovery was taken for the present one.

**Fix:** the readback starts again for a lost epoch that the recovery has not replaced, for lost tables, and
when a replica sees the log go back.

**Cost:** none.

**Test:** `tests/regression/control/backup-during-recovery-lowers-stage.py`.
