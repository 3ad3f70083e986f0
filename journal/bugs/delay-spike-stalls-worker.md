# A delay toward one peer stalls the sender's worker for seconds

Status: fixed. Severity 2, a regression by 32f91a8 and f73498d. Found by an independent model tester of those changes.

**How it showed:** one pair with 30,000 frames/s became 1 s slower in each direction. Another tenant's frames, to another host, then took 3.6 s.

**Cause:** the frames in flight outnumbered the copies and the header records, so each reply named an evicted frame. `ResendLog::acknowledge_frames` and
`HeaderLog::confirm` walked their whole lists for it. The stalled worker's requests timed out, which caused more replies.

**Fix:** a failed search indexes the nodes that it has passed (`ListIndex`), so no later search passes them. The results of both functions are unchanged.
The other tenant's delay is now 15 ms beyond the scheduling delay.

**Rejected:** bounding the walk by the request's time, because frames overtake a request that takes a slower path.

**Cost:** a successful search walks its nodes twice. A hash table exists while an indexed frame is retained. The effect on throughput was not measured.

The loss at the end of the script's delay is [delay-spike-overflows-port](delay-spike-overflows-port.md).

**Tests:** `tests/datapath/list_index_test.cc`, `tests/regression/core/delay-spike-stalls-worker.py`.
