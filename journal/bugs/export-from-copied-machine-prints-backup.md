# After a restore of etcd's data directory and the controllers' state, `export` prints the backup

Status: fixed. Severity 2. The rest of [this bug](export-from-copied-store-prints-backup.md), whose file has the argument.

**Test:** `tests/regression/control/export-from-copied-machine-prints-backup.py`.

**In 0.5.0:** no restore needs to be recognized any more, because every start waits for the hosts. See [unconfirmed-state.md](../unconfirmed-state.md).
