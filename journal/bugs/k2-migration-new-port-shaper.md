# K2: the frames of a migration's downtime overflow the new port's shaper

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Both ports have an 8 Mbit/s `tbf` with 50 ms of queue. A client sends at most 4 Mbit/s during a downtime of 0.3 s.

**Observed:** 71 arrive, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The new host writes the backlog in one burst (docs/adoption.md, libvirt).

**Test:** `tests/regression/adoption/k2-migration-new-port-shaper.py`, an expected failure.
