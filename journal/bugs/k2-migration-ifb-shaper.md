# K2: a migration loses the guest's frames in an `ifb` shaper

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** The port's ingress is redirected to an `ifb` device with a 3 Mbit/s `tbf`. The guest sends 0.8 s of frames, and migrates 0.1 s later. The old port stays.

**Observed:** 40 to 44 arrive, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** Only the port's own qdisc is watched, so the old host finishes before the frames leave the shaper (docs/adoption.md, libvirt).

**Test:** `tests/regression/adoption/k2-migration-ifb-shaper.py`, an expected failure.
