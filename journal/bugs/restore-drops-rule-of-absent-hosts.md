# A restore silently undoes a rule that was set while its hosts were absent

Status: fixed. Severity 1. The rest of [this bug](restore-drops-rule-of-empty-network.md), found by an independent model tester of its fix.

**Observed:** a network got `default = "deny"` while its host and that host's witnesses were absent. After a restore `status` asked for no `apply`, and 50 of 50 denied frames passed.

**Cause:** other hosts got a revision only if it affected no managed host, whether or not those were connected. The replicas' saved positions held the revision, but began no recovery.

**Fix:** four hosts of each replica get a revision that affects no connected host. They also get it when a host disconnects before it has saved one.
A [lost position begins a recovery](replaced-replica-prints-backup.md).

**Cost:** those hosts save their state once more in each case.

**Remaining gap:** the hosts of a dead replica count as connected for 5 s. A revision for them alone is then only in the saved positions until one rejoins.

**Tests:** `tests/regression/control/restore-drops-rule-of-absent-hosts.py`, and `tests/control/test_lost_changes.py`.
