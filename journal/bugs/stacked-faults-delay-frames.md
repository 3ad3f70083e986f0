# Under stacked faults, a frame waits 2 s

Status: open. Severity 3. Found by a sweep of 50,000 simulation seeds from 7,100,000 at 752646d.

**How it showed:** seeds 7116177, 7137978 and 7143659 each deliver a frame about 2 s after it was sent, 0.8 to 1.2 s after it was due. No seed loses, repeats, reorders or misdelivers one by the default rule.

**Cause:** not traced. The 2 s match the wait for a path without copies, the congestion backoff and [an adoption behind a filter](adoption-behind-filter-holds-frames.md).

**Test:** `simulation_open_stacked_faults` expects the violation of seed 7116177.
