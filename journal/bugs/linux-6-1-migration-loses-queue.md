# On Linux 6.1, a migration loses every frame that the stopped guest has not read

Status: fixed. Severity 2. Found by a developer, when the control run of [migration-loses-hfsc-backlog](migration-loses-hfsc-backlog.md) failed on Debian 12's kernel.

**How it showed:** 0 of 300 frames followed an adopted guest, with no error and no drop counter. Now all 300 do.

**Cause:** `GuestQueues::read_frames` read the hypervisor's descriptor with `RWF_NOWAIT`, which the TAP driver accepts only since Linux 6.4. It took the
error for an empty queue. Every other test of a migration runs on the machine's own, newer kernel.

**Fix:** after `EOPNOTSUPP`, it reads without that flag if the descriptor has `O_NONBLOCK`, which QEMU sets.

**Not covered:** before Linux 6.4, a hypervisor with a blocking descriptor still loses these frames, because a read could block a worker. No test shows that.

**Test:** `tests/regression/adoption/linux-6-1-migration-loses-queue.py`. It boots Debian's kernel in QEMU.
