# After a snapshot restore, a host takes a withdrawn step that the snapshot had assigned

Status: fixed. Severity 2. Found by an independent model tester of the fix that recognizes a restored snapshot.

**Observed:** a host at `expanded` is absent during `stage switched`, the snapshot, and `rollback expanded --force`. After the restore it alone rejoins, and goes to `switched`.
With etcd intact it stays. After a rollback without `--force` the tester saw it at `switched` for 3 to 4 s on an intact store too, also with 0.3.0.

**Cause:** an absent host is assigned its next stage at once, so the snapshot has that assignment. The wait after a restore holds back only new assignments.

**Fix:** when such a host joins during that wait, the controller assigns it the stage in its Hello again, under a new epoch, and keeps the target. That stage is
within the range that the barriers already allow for. The step is assigned anew once the wait ends, and a recovery takes the lower stage as the target.

**Rejected:** holding the assignment back in the session. A recovery that began meanwhile would have taken the store's stage as the target.

**Cost:** a step that was not withdrawn waits too, until every host has rejoined or an operator repeats the command.

**Tests:** `tests/regression/control/snapshot-assigns-withdrawn-step.py`, and `tests/control/test_snapshot.py`.
