# A VM's former host drops its frames after a restart on another host

Status: fixed. Severity 2. Found by an independent model tester of recorded runs under faults.

**Trigger:** A VM is shut down and started on another adopted host, and sends to a guest of its former host. That host's tables lag, because its `overlayd` is paused for 0.6 s or it is partitioned for 1.5 s.

**Observed:** 10 to 140 frames are lost in most restarts, as `drop_unknown_source`. Without a fault on the former host, one frame is lost in some restarts. A third host whose `overlayd` is paused loses none.
docs/discovery.md says that a receiver holds a new VM's frames for 2 s, and docs/protocol.md that the frames for a silent peer are held.

**Cause:** A host held the frames of a VM from an unexpected host only if its tables had that VM on another host.

**Fix:** It also holds them if its tables have the VM on itself.

**Test:** `tests/regression/record/former-host-drops-relocated-vm-frames.py`.
