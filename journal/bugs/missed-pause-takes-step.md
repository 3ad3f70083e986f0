# After a restore, a host that missed a lost pause or rollback takes the withdrawn step

Status: fixed for the documented restore, from a snapshot, except for [a step that the snapshot has already assigned](snapshot-assigns-withdrawn-step.md). Severity 2. Found while fixing other restore bugs.

**Observed:** a host was absent at a rollback to `expanded`, which the backup lacks. It rejoined 0.5 s before the others, and was assigned `switched`.

**Cause:** its Hello matches the backup, and the replica acted on the first Hello.

**Fix:** a replica that has loaded the store assigns no stage on its own until every host has rejoined it, or for 3 s.

**Cost:** after a controller's start, a rollout or an automatic rollback can stall for 3 s. Other replicas and a stage or rollout command are not delayed.
An inventory edit, which used to take the steps too, no longer does.

**Fix if no other host rejoins:** a replica that [recognizes a restored snapshot](export-before-rejoin-prints-backup.md) assigns no higher stage until every
managed host has rejoined or is evicted, or an operator gives a stage or rollout command. It still assigns lower stages. A start on an intact store holds nothing
beyond the 3 s, so a dead host stops no rollout there.

**Cost:** after a snapshot restore, a dead host stops the steps up until the operator acts.

**Tests:** `missed-pause-takes-step.py` and `missed-pause-alone-takes-step.py` in `tests/regression/control`, and
`test_new_replica_gives_the_hosts_time_to_reveal_a_restore` in `tests/control/test_recovery.py`, and `tests/control/test_snapshot.py`.
