# After a restore from a copy of etcd's data directory, `export` prints the backup

Status: partly fixed. Severity 2. The rest of [this bug](export-before-rejoin-prints-backup.md), found while fixing it. The runbook restores from a snapshot instead.

**Observed:** `export` exits 0 and lacks a VM whose host has not rejoined.

**Cause:** the copy includes the Raft log, so etcd is as it would be after a power loss at the time of the copy.

**Wrong guess:** that no fix is possible. An independent model reviewer pointed out that a controller can remember what it has read.

**Fix:** a replica writes its log position, revision and epoch to its state directory, which the packaged service has. If the store lacks them at its next start, it
treats the store like a restored snapshot: `export`, `sync` and steps up wait for every managed host. A [later fix](replaced-replica-prints-backup.md) also begins a recovery, unless the file is from another fleet.

**Cost:** one small write for each decision, on another thread and without `fsync`. After a power loss the file can be as old as the kernel's writeback delay.

**Remaining gap:** a replica that has no state directory, or whose directory was restored together with etcd. Its input is that of a power loss at the time of the copy.

**Rejected:** refusing `export` after every start while a managed host is absent. One dead host would then stop `sync`, and so cost unmanaged hosts frames, in a fleet that was never restored.

**Tests:** `export-from-copied-store-prints-backup.py` in `tests/regression/control`, and `tests/control/test_snapshot.py`.
`export-from-copied-machine-prints-backup.py` is the expected failure of the rest.
