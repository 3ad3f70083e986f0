# Restore cuts off later host

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A host has joined since the snapshot, and the restore uses `export --stale`. `apply` exits 0, and that host's VMs stay cut off. Neither `status` nor `apply` names it, although it keeps connecting.

**Likely cause:** The store records it in `unlisted_processes` and `held_ports`, but only the file's hosts are used or shown: src/controller/restore/held_ports.cc:31, src/controller/status.cc:374. Read.

**Test:** `tests/regression/operator/restore-cuts-off-later-host.py`.
