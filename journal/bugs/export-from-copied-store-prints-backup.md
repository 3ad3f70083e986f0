# After a restore from a copy of etcd's data directory, `export` prints the backup

Status: open. Severity 2. The rest of [this bug](export-before-rejoin-prints-backup.md), found while fixing it. The runbook restores from a snapshot instead.

**Observed:** `export` exits 0 and lacks a VM whose host has not rejoined.

**Argument that no fix is possible while that host stays absent:** the copy includes the Raft log, so etcd is as it would be after a power loss at the time of the copy.
To refuse here, a replica would have to refuse `export` after every power loss that leaves one host dead. A longer wait would help only a host that is slow.

**Review:** An independent model reviewer rejected this argument and named two fixes, both **not tried**: refuse `export` after every start while a managed host is absent,
or save a revision on each controller's disk.

**Test:** `tests/regression/control/export-from-copied-store-prints-backup.py` is the expected failure.
