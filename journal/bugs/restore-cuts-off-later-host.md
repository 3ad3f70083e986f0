# Restore cuts off later host

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A host has joined since the snapshot, and the restore uses `export --stale`. `apply` exits 0, and that host's VMs stay cut off. Neither `status` nor `apply` names it, although it keeps connecting.

**Cause:** The recovery used only the tables of the file's hosts.

**Fix:** It adds a reporting host that has joined since the file was written, from that host's own entry. A warning names every other host that connects and that the file lacks. See [owners.md](../owners.md#a-recovery).

**Test:** `tests/regression/operator/restore-cuts-off-later-host.py`.
