# A recovery loses the armed move of hosts that rejoined before the restore was revealed

Status: fixed. Severity 2. Found by an independent model tester of restores.

**Observed:** `apply` was refused with every host connected. With `--force`, 0 of 50 frames reached the guest.

**Cause:** armed moves were recorded only from a Hello that arrived during the recovery.

**Fix:** such a host has received the restored store's tables, so its replica records the store's armed moves as its report.
Its Hello cannot serve, because those tables have replaced the ones that it describes.

**Cost:** one more log entry for each replica that has such a host.

**Test:** `tests/regression/control/early-rejoin-hides-armed-move.py`.
