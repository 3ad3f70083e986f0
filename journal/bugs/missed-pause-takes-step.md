# After a restore, a host that missed a lost pause or rollback takes the withdrawn step

Status: fixed, unless no other host rejoins. Severity 2. Found while fixing other restore bugs.

**Observed:** a host was absent at a rollback to `expanded`, which the backup lacks. It rejoined 0.5 s before the others, and was assigned `switched`.

**Cause:** its Hello matches the backup, and the replica acted on the first Hello.

**Fix:** a replica that has loaded the store assigns no stage on its own until every host has rejoined it, or for 3 s.

**Cost:** after a controller's start, a rollout or an automatic rollback can stall for 3 s. Other replicas and an operator's command are not delayed.

**Why the rest cannot be fixed:** if every host that saw the command is absent, the replica gets the same input as without a restore, where the step is due.
Refusing it would let one dead host stop every rollout, and every rollback, after each start of a controller.

**Tests:** `tests/regression/control/missed-pause-takes-step.py`, and `test_new_replica_gives_the_hosts_time_to_reveal_a_restore` in
`tests/control/test_recovery.py`. `missed-pause-alone-takes-step.py` is the expected failure of the rest.
