# A restore revives a completed rollout, whose gate rolls the fleet back

Status: fixed. Severity 1. Found by an independent model tester of the controller.

**Observed:** the snapshot was from the last bake time of a rollout with `--on-failure rollback`. The hosts rejoined 19 s after the restore, and all went to `legacy`.

**Cause:** a completion issued no epoch, so no host revealed its loss. And the snapshot's gates counted the hosts that had yet to rejoin as lost.

**Fix:** a completion gives every host a new epoch. During the wait after a snapshot restore, a rollout stands still unless an operator has started or resumed it since.

**Cost:** every host saves its state once more at the end of a rollout.

**Tests:** `tests/regression/control/restore-rolls-back-completed-rollout.py`, and `tests/control/test_snapshot.py`.
