# Once half of the hold pool is in use, an outage loses nearly all its frames

Status: fixed up to 8 times `hold_capacity_mib`. Severity 2. Found by an independent model tester of a whole cluster under load.

**How it showed:** a partition of 2 s lost about 9,600 of 10,000 frames of 1,000 bytes, and no counter showed it.

**Cause:** the lanes stopped pausing once half of the worker's pool was in use, even by another peer's backlog, and sent their frames to the silent peer.

**Fix:** a pause gets the pool's extended capacity until the [hold timeout](reply-outage-drops-paused-frames.md), as its frames may only be delayed. After that the oldest frames beyond 16 MiB are dropped and counted.

**Cost:** up to 128 MiB for a worker in that time. A pause that reaches that amount still ends, and its frames are then lost uncounted.

**Tests:** `ResendTest.PartitionThatFillsTheHoldPoolLosesNoFrame` and the two after it, `tests/regression/record/half-full-hold-pool-loses-outage.py`.
