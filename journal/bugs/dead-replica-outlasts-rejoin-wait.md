# With a dead controller machine, `export` prints the backup although every host runs

Status: fixed for the documented restore, from a snapshot. Severity 2. Found by an independent model tester of 16d6848.

**Observed:** with two of three replicas' machines dead, `export` exited 0 without a VM, and its host revealed the restore just afterward, in 4 of 4 runs.

**Cause:** the request waited 3 s, but a host spends at least 2 s on each silent replica.

**Fix:** a replica that [recognizes the restore](export-before-rejoin-prints-backup.md) waits for the hosts themselves, and refuses `export` meanwhile. That file has the cost.

**Tests:** `tests/regression/control/dead-replica-outlasts-rejoin-wait.py`, and `tests/control/test_snapshot.py`.
