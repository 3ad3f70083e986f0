# A restore that 0.3.0 completed long ago makes the upgraded controllers wait

Status: open. Severity 3. The cost of [snapshot-of-0-3-0-unnoticed](snapshot-of-0-3-0-unnoticed.md), found by an independent model tester of that fix.

**Trigger:** etcd was once restored from a snapshot under 0.3.0, and a managed host is absent when the controllers are upgraded.

**Observed:** `export` and `network add` exit 3. A running rollout stands still with no warning in `status`, and evicting the host aborts it.

**Cause:** The negative index offset of a restore persists, and 0.3.0 saved nothing that tells an old restore from a new one.

**Why the fix stays:** Without it `export` gives a wrong answer. This wait ends with one rejoin or eviction, and the changelog has the upgrade step.

**Test:** `tests/regression/control/old-restore-blocks-upgrade.py`, an expected failure.
