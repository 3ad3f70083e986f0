# After a restore, a rebooted host that was added again forwards nothing until the `apply`

Status: fixed. Severity 2. Found by an independent model tester of the fixes to restores.

**Trigger:** a host is removed before the backup, added again after it, and boots before the restore is
detected.

**Observed:** it did not forward, although its witnesses were up.

**Cause:** it got NOT_FOUND, which only a join withdrew.

**Fix:** a store that knows that it is stale answers DATA_LOSS, which withdraws it too.

**Cost:** none.

**Test:** `tests/regression/control/restore-stops-readded-host.py`.
