# After a snapshot restore, `rollout pause` or a `stage` for another host releases a withdrawn step

Status: fixed. Severity 2. Found by an independent model tester of the controller.

**Observed:** a host that was rightly held at `expanded` went to the snapshot's target `switched` as soon as the command had committed.

**Cause:** every request that was no edit ended the hold, for all hosts. By the code, so did a reload of the log, which repeats old requests.

**Fix:** a request's record names the stage that it asks for, and its hosts. During the wait, a host steps up only as far as such a request has asked for it.
`stage`, `rollout start` and `rollout resume` ask for a stage. `pause`, `abort` and `rollback` do not.

**Cost:** two fields in the log. A command that a replica of 0.3.0 has served releases nothing.

**Tests:** `tests/regression/control/pause-releases-withdrawn-step.py`, and `tests/control/test_snapshot.py`.
