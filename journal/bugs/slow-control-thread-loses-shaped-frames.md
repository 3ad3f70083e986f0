# A migration on an overloaded machine loses the frames in the old port's shaper

Status: fixed for a delay of up to 3 s; [a longer one](stopped-control-thread-loses-shaped-frames.md) is open. Found by repeating the migration scripts at a load average of about 150.

**How it showed:** 13 of 300 frames followed the guest. Stopping only the old host's control thread for 2 s gave the same 13.

**Cause:** The worker waited 1 s for the shaper from the guest's departure, whether or not the control thread had lifted its rate yet.

**Fix:** That second starts once the rate is lifted. The worker waits for 3 s at most, because the new host gives up after 4.5 s.

**Cost:** The guest's traffic resumes later by the control thread's delay.

**Test:** `tests/regression/adoption/slow-control-thread-loses-shaped-frames.py` (Extended).
