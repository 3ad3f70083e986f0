# The `apply` that ends a restore deletes the device of a guest whose live move is armed

Status: fixed. Severity 2. Found by an independent model tester of restores.

**Observed:** the old host deleted the running guest's TAP device, and 0 of 50 frames arrived.

**Cause:** an export lists a moving VM on its new host, and the recovery made every placement a cold one.

**Fix:** a Hello lists the host's armed moves, and the recovery keeps those whose destination the file lists. The backup's own placement
cannot serve, because the lost history has usually finished that move. If the backup has an armed move and neither host reports, as on 0.3.0,
`apply` refuses and names the VM.

**Remaining gap:** a move whose arrival the tables already had is finished at once, without a drain of its routes.

**Cost:** that refusal needs `--force`.

**Test:** `tests/regression/control/recovery-cuts-off-migrating-vm.py`, and `tests/control/test_recovery.py`.
