# Restore returns vm to dead host

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** Since the snapshot a host has died, and its VM runs elsewhere. `apply` of `export --stale` puts the VM back on the dead host, although its present host has rejoined and lists it. It is cut off for about 18 s.

**Cause:** A held port counted only if the VM's listed host had rejoined too.

**Fix:** It also counts if that host is absent, provided that its tables are newer than the backup and the file. See [owners.md](../owners.md#a-recovery).

**Test:** `tests/regression/operator/restore-returns-vm-to-dead-host.py`.

The script's stream began as soon as the inventory had the VM's new host. In 2 of 14 control runs on four overloaded cores, it lost its first frames, before the restore.
It now begins once a ping passes. Release 0.5.0 still loses 1,927 of 2,648 datagrams.
