# Restore adopts absent host

Status: fixed. Severity 1. Found by an independent model tester of the ownership and restore fixes. Release 0.5.0 has it too.

**Trigger:** A host is handed back, and is down while etcd is restored. The file that completes the restore precedes the hand-back.

**Observed:** The host adopts itself when it returns, without the checks of `take-over` and without a warning. A gateway address on its bridge is cut off.

**Cause:** `HostMerger::keep_owner` in src/controller/restore/held_hosts.cc corrects only the hosts that have rejoined. A later one gets tables that call it managed, although its own are newer than the file.

**Fix:** The commit that first admits such a host makes it unmanaged, if its tables are newer than the backup and no host is above `switched`. See [owners.md](../owners.md#a-recovery).

**Test:** `tests/regression/operator/restore-adopts-absent-host.py`.
