# After a snapshot restore, a host takes a withdrawn step that the snapshot had assigned

Status: open. Severity 2. Found by an independent model tester of the fix that recognizes a restored snapshot.

**Observed:** a host at `expanded` is absent during `stage switched`, the snapshot, and `rollback expanded --force`. After the restore it alone rejoins, and goes to `switched`.
With etcd intact it stays. After a rollback without `--force` the tester saw it at `switched` for 3 to 4 s on an intact store too, also with 0.3.0.

**Cause:** an absent host is assigned its next stage at once, so the snapshot has that assignment. The wait after a restore holds back only new assignments.

**Not tried:** during that wait, send no assignment above the stage in the host's Hello. Omitting it is not enough, because a host needs one to rejoin, and it carries
the history ID of the tables. The controller would have to repeat the host's saved assignment, and keep doing so if a recovery begins.

**Test:** `tests/regression/control/snapshot-assigns-withdrawn-step.py`, an expected failure.
