# Evicting the absent hosts of a restored snapshot releases its targets

Status: fixed. Severity 2. Predicted by an independent model tester of the controller.

**Observed:** on mock hosts, the remaining hosts took the snapshot's step to `switched` once the absent ones were evicted.

**Cause:** an eviction ended the wait as a rejoin does, although the host may have held a rollback or a pause that the snapshot lacks.

**Fix:** if the snapshot still holds back a step or a rollout, the removal of a managed host begins a readback. Each host's target becomes its stage, and the rollout is aborted.

**Failed attempt:** doing so only for an absent host. For 5 s the snapshot's presence keys list its hosts as connected.

**Cost:** the operator repeats the command, as the runbook already says.

**Remaining gap:** while some host is above its target, the targets are kept, so that the eviction does not cancel a rollback.

**Test:** `tests/control/test_lost_changes.py`.

**In 0.5.0:** the eviction lowers only the held targets and pauses the rollout, without a readback. So it needs no exception for a rollback, and the gap is closed. The test is `test_eviction_during_a_rollback_keeps_it_and_releases_no_step_up`.
