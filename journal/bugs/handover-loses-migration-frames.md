# Handover loses migration frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** A move's old host is handed over around the hypervisor's exit. All frames of the downtime are lost. The script fixes the order with a partition of 2.5 s, which alone loses nothing. Without any fault, 5 of 20 moves with a handover at a random time lost frames: in one the downtime's, and in the others 12 to 30 from another guest of the old host, as the TAP device vanished.

**Cause:** The handover did not pass on the duplicated TAP descriptors. The device went with the old process, and the new one looked for a hypervisor that had exited.

**Fix:** The `Preparation` carries the descriptors. Once the hypervisor has exited, the unread frames are in the port's queue, which a handover copies.

**Limit:** A process of release 0.5.0 passes no descriptors.

**Test:** `tests/regression/record/handover-loses-migration-frames.py`.
