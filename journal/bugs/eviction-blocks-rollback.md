# After a snapshot restore, an eviction makes `rollback` wait for the other absent hosts

Status: fixed. Severity 3. The cost of [eviction-releases-withdrawn-step](eviction-releases-withdrawn-step.md), found by an independent model tester of that fix.

**Trigger:** During the wait after a snapshot restore, a step is held, two hosts are absent, and one of them is evicted.

**Observed:** `rollback expanded --force` exits 3 until the other host rejoins or is evicted.

**Cause:** The eviction discards the snapshot's targets by reading back every host's stage, and a readback refuses stage commands.

**Why the fix stays:** Without it a host takes a withdrawn step. Discarding the targets without a readback is untried.

**Test:** `tests/regression/control/eviction-blocks-rollback.py`.

**In 0.5.0:** the eviction discards the targets without a readback.
