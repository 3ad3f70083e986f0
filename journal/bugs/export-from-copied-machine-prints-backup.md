# After a restore of etcd's data directory and the controllers' state, `export` prints the backup

Status: open. Severity 2. The rest of [this bug](export-from-copied-store-prints-backup.md), whose file has the argument.

**Test:** `tests/regression/control/export-from-copied-machine-prints-backup.py`, an expected failure.
