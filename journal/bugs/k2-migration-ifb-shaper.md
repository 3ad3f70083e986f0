# K2: a migration loses the guest's frames in an `ifb` shaper

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**Trigger:** The port's ingress is redirected to an `ifb` device with a 3 Mbit/s `tbf`. The guest sends 0.8 s of frames, and migrates 0.1 s later. The old port stays.

**Observed:** 40 to 44 arrive, in 3 of 3 runs.

**Cause:** Only the port's own qdisc is watched, so the old host finishes before the frames leave the shaper (docs/adoption.md, libvirt).

**Test:** `tests/regression/adoption/k2-migration-ifb-shaper.py`.

**Fix:** The old host finds the `ifb` devices to which the port's filters redirect, and lifts and empties their shapers like the port's own.

**Cost:** Guests that share that `ifb` device have no cap for up to 1 s. Only the `u32` filter was tested.
