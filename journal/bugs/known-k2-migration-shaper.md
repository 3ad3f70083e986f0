# It also loses what a shaper still has after 1 s

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** 112 of 300 frames in the old port's shaper followed a migrating guest.

**Cause:** The old host waits 1 s for the shaper, which kept its rate although the guest had left.

**Fix:** Once the guest has left, overlayd gives the port's `tbf` qdiscs and `htb` classes their highest rate until they are
empty, and then restores them.

**Cost:** Other shapers, and one on an `ifb` device, still lose what they have after 1 s. If overlayd crashes in those
milliseconds, the port of the departed guest keeps the high rate.

**Test:** `tests/regression/adoption/known-k2-migration-shaper.py`, `tests/regression/adoption/migration-htb-shaper.py`.
