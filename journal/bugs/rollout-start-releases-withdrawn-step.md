# `rollout start` on a restored snapshot releases the snapshot's targets

Status: fixed. Severity 2. Predicted by an independent model tester of restores.

**Observed:** on mock hosts, `rollout start --canary 1` was accepted while hosts of the snapshot were absent. It requested `switched` for every host.

**Cause:** no wave lists a host that already has the target. Such a host steps up with the canary, although a lost rollback may have withdrawn its target.

**Fix:** the command is refused while the snapshot holds back such a step. `stage` sets the targets, and the return or eviction of the absent hosts ends the wait.

**Test:** `tests/control/test_lost_changes.py`.
