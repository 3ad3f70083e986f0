# K2: the frames of a migration's downtime overflow the new port's shaper

Status: fixed for `tbf` and `htb`. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Both ports have an 8 Mbit/s `tbf` with 50 ms of queue. A client sends at most 4 Mbit/s during a downtime of 0.3 s.

**Observed:** 71 arrive, in 3 of 3 runs.

**Cause:** The new host writes the backlog in one burst (docs/adoption.md, libvirt).

**Test:** `tests/regression/adoption/k2-migration-new-port-shaper.py`.

**Fix:** The new host lifts the port's rate just before the workers may write to it, until the move has ended. The original settings are in a file of the
runtime directory meanwhile, so the next process restores them after a crash (`tests/regression/adoption/crash-keeps-lifted-shaper.py`).

**Rejected:** A longer queue would keep the cap, but its attribute differs for each kind of leaf qdisc.

**Cost:** The guest has no inbound cap for 1 to 7 s, and a change that the operator makes in that time is overwritten.
