# A guest that migrated earlier cannot reach a later neighbor while overlayd is down

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**Trigger:** A guest arrives as its network's first on an adopted host. A neighbor starts later, and gets nothing from it before `overlayd` stops.

**Observed:** 0 of 20 frames from the migrated guest arrived, in 3 of 3 runs.

**Cause:** A moved guest's local frames pass through `overlayd` until a round has drained them. Without a neighbor no round ran, so every later neighbor was diverted.

**Fix:** An arrived guest has a round even without a neighbor.

**Test:** `tests/regression/adoption/migrated-guest-stays-diverted.py`.
