# A replica without a saved position overrides one that has recognized a restore

Status: fixed. Severity 2. The rest of [this bug](export-from-copied-store-prints-backup.md), found by an independent model tester of its fix.

**Observed:** after a restore from a copy of etcd's data directory, a replica with an empty state directory printed the backup and assigned a withdrawn stage.

**Cause:** the other replica kept its finding in memory.

**Fix:** a replica whose saved position is lost begins a recovery in the store, as it would if it had kept running. The position includes the ID of the oldest history.
If the store lacks that ID, the file may be from another fleet, and only that replica waits.

**Cost:** a restore that loses a change now needs the runbook's `apply` even if no host reveals it.

**Remaining gap:** the time until a replica with a later position starts, and a backup that has no history ID.

**Tests:** `tests/regression/control/replaced-replica-prints-backup.py`, and `tests/control/test_lost_changes.py`.

**In 0.5.0:** the gap is closed, because every replica that starts waits for the hosts ([unconfirmed-state.md](../unconfirmed-state.md)). The test is `test_replicas_without_a_saved_position_do_not_export_a_copied_store`.
