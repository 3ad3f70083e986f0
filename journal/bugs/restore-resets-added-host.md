# A restore sends every host that was added after the backup to `legacy`, without the path check

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** save a backup, `host add h3`, take h3 to `switched`, restore etcd, and `apply` the current export.

**Observed:** h3's stage and target are `legacy`, and `status` says that every host has confirmed its target. With
UDP 4789 closed from h1 to h3, where `rollback` keeps a host at `switched`, 50 of 50 frames arrive before the restore
and 0 of 50 after it.

**Cause:** the recovery added the host like a new one, with an epoch above its saved one.

**Fix:** a managed host that the recovery adds or makes managed gets `needs_readback`, and its saved
assignment is taken.

**Cost:** a host that is listed but has never run blocks stage commands until it joins or is evicted.

**Test:** `tests/regression/control/restore-resets-added-host.py`.
