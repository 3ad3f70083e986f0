# In a recovery, one host on a restored disk pulls a `contracted` fleet down to `switched`

Status: fixed. Severity 2. Found by an independent model tester of restores.

**Cause:** every assignment of the lost history was read back, however old.

**Fix:** the store keeps each lost epoch. A host whose stage cannot coexist with that of the newest one is moved next to the others,
like one with an empty disk.

**Cost:** none.

**Test:** `tests/regression/control/recovery-trusts-old-disk.py`, and `tests/control/test_recovery.py`.
