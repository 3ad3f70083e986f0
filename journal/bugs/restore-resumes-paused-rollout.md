# A rollout that was paused after the backup runs again after a restore, if the controllers restart too

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** The backup is saved while the canary bakes. `rollout pause` succeeds. The controllers are killed, and etcd is restored.

**Observed:** Wave 2 takes h2 to `switched` with no command, in 3 of 3 runs.

**Cause:** A pause reaches no host, so no history ID reveals the restore (journal/bugs/change-hides-restore.md). The same held for an abort, a rollback, new gate limits and a withdrawn target that changed no stage.

**Fix:** such a decision repeats the assignment under a new epoch: for every managed host if it restricts a running plan, and otherwise
for the hosts whose pending step it withdraws. Each host's own Hello then reveals the restore, before the host is sent a stage. A host
keeps its confirmation, because otherwise an absent canary would stall the resumed wave and `rollout abort --wait`.
The first version showed the renewed epoch as confirmed in `status`, although the host's disk might lack it.

**Remaining gap:** a host that has been absent since before the pause cannot reveal it. If it rejoins before all others, it may take a step.

**Cost:** each host saves its state once more for a pause, and the fleet's epoch rises without an `assign` event.

**Test:** `tests/regression/control/restore-resumes-paused-rollout.py`, and `tests/control/test_recovery.py`.

**In 0.5.0:** the gap is closed by the wait after every start ([unconfirmed-state.md](../unconfirmed-state.md)). The test is `test_host_that_missed_a_lost_pause_takes_no_step_of_a_copied_store`.
