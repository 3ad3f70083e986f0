# A filter for unmanaged hosts' floods dropped frames that fit into the socket

Status: fixed. Severity 2. A regression of d47fdfd, never released. Found by an independent model tester of that fix.

**Trigger:** One guest of an unmanaged host sends 27,000 frames in 0.45 s, and the receiver is paused for 30 ms at a time. There is no other tenant.

**Observed:** 3 of 16 transmissions lost 526 to 2,689 frames, and none of 16 without the filter.

**Cause:** A sole source always exceeds three quarters of the read rate, and the filter dropped from a half-full socket.

**Fix:** The filter is removed. It had not ended [the loss that it was for](k14-unmanaged-sender-loses-frames.md).

**Test:** `tests/regression/adoption/filter-drops-frames-that-fit.py`.
