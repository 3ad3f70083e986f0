# Hand back skips restored hosts

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** etcd is restored, with a current export, from a snapshot that precedes a wave. `rollback --hand-back` then prints "handed back 0 of 0 hosts" and exits 0, with the same result. docs/maintenance.md asks for a repeated `take-over` only without a snapshot. By the code, a host that `host add` brings back is skipped too; an evicted one that joins again with its disk was seen to be unmanaged and adopted.

**Cause:** Neither the snapshot nor a file had the host's adoption record, by which the command selected hosts.

**Fix:** Each host names its own entry in its Hello, and the recovery takes the adoption record from there. The command also selects by the agents' reports, and includes every managed host that has not reported since the restore. See [owners.md](../owners.md).

**Test:** `tests/regression/operator/hand-back-skips-restored-hosts.py`.
