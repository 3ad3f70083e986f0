# An outage of over 3 s drops the frames that were paused under a valid lease

Status: fixed. Severity 2. A regression of commit a1b3315. Found by an independent model tester of the sequence numbers.

**How it showed:** a partition, a paused receiver or an outage of only the replies, for 4 s under 7 MB/s, lost over 8,000 frames as `drop_hold_overflow`. The build before lost none.

**Cause:** the lanes now paused through the whole lease, but the pool's extended capacity ended after 3 s of silence, and the pool evicted down to 16 MiB.

**Fix:** a pause keeps the extended capacity until its first frames time out.

**Cost:** a worker with a backlog for a dead peer can hold up to 16 times `hold_capacity_mib` for 7.5 s, instead of 3 s.

**Tests:** `ResendTest.PauseThatOutlastsTheLeaseLosesNoFrame`, `tests/regression/record/reply-outage-drops-paused-frames.py`.
