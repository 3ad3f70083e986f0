# A restore sends every host that was added after the backup to `legacy`, without the path check

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** save a backup, `host add h3`, take h3 to `switched`, restore etcd, and `apply` the current export.

**Observed:** h3's stage and target are `legacy`, and `status` says that every host has confirmed its target. With
UDP 4789 closed from h1 to h3, where `rollback` keeps a host at `switched`, 50 of 50 frames arrive before the restore
and 0 of 50 after it.

**Cause:** the readback of the other hosts raises `Rollout::epoch`. The recovery `apply` then calls
`Rollout::add_host` (src/protocol/rollout.cc:172), which gives h3 a newer epoch than its saved one, the floor
stage, and `confirmed_epoch = epoch - 1` (line 188). `is_ahead_of_store` (line 123) takes h3's assignment for a stale
disk's. No gate applies, because the store sees no step down. If every other host is at `switched`, the code takes
the host up again afterwards.

**Test:** `tests/regression/control/restore-resets-added-host.py`, an expected failure.
