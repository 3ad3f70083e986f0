# Restore removes vms of unchanged hosts

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The file lacks reported VMs, which docs/inventory.md permits. `apply` removes those of every host whose tables have not changed since the snapshot, although the snapshot and that host have them. A network is out for about 3 s.

**Likely cause:** Such tables are ignored, and a recovery keeps no reported VM of the snapshot: src/controller/restore/held_ports.cc:35, src/inventory/edit.cc:411. Confirmed.

**Test:** `tests/regression/operator/restore-removes-vms-of-unchanged-hosts.py`.
