# A host that first connects after a recovery pulls a `contracted` fleet down to `switched`

Status: fixed. Severity 1. Found by an independent model tester of the fixes to restores.

**Trigger:** a host is added after the backup, no stage changes, and the host first joins after the recovery.

**Observed:** it got `legacy`, and the other hosts went down to `switched`.

**Cause:** the fix of recovery-resets-stage added such a host at `legacy`, and raised it only toward hosts
whose assignment had been lost.

**Fix:** it starts at the lowest stage that the others permit, as after `host add`. If no assignment was lost,
the hosts that have rejoined also decide whether a file may list an unmanaged host.

**Cost:** none.

**Test:** `tests/regression/control/recovery-new-host-lowers-fleet.py`.
