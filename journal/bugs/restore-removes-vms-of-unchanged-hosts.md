# Restore removes vms of unchanged hosts

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The file lacks reported VMs, which docs/inventory.md permits. `apply` removes those of every host whose tables have not changed since the snapshot, although the snapshot and that host have them. A network is out for about 3 s.

**Cause:** Tables that were no newer than the snapshot were ignored, and a recovery keeps nothing of the snapshot.

**Fix:** Tables count if they are as new as the snapshot's for that host. For a host without such tables, the snapshot's reported VMs stand in. See [owners.md](../owners.md#a-recovery).

**Test:** `tests/regression/operator/restore-removes-vms-of-unchanged-hosts.py`.
