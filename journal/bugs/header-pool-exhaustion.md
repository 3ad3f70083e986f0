# One tenant's bulk traffic to a dead host turns off too-big signals for every other peer

Status: open. Severity 2. Found by an independent model tester of the core.

**Trigger:** A VM sends 40,000 packets of 1,400 bytes (25,000 a second, 280 Mbit/s) to a host that has just become unreachable. Then
the path MTU from the same sender to another, live host falls from 1,600 to 1,500, as when one switch failure kills a host and
reroutes others. Another tenant sends 200 packets of 1,500 bytes a second on that path.

**Observed:** 937 frames vanish with no ICMP signal, no event and no drop counter. The first signal comes 4.7 s after the MTU fell.
`header_log_overflow` is 8,228. 3 of 3 runs.

**Cause:** All peers of a worker share one `HeaderRecordPool` of 32,768 records (src/datapath/header_log.h:41) with no limit per
peer. A dead peer's lease admits frames for up to 3 s, and `LargeFrames::expire_frames()` keeps their records for 6 s. Once the pool is
empty, `LargeFrames::add_frame()` (src/datapath/large_frames.cc:54) only counts the overflow and the frame is sent anyway. The live
peer's log stays empty, so `on_lease_reply()` realigns its digest, and `on_too_big_hint()` ignores even the underlay's ICMP.
About 11,000 large frames a second (125 Mbit/s) toward dead peers suffice.

**Test:** `tests/regression/core/header-pool-exhaustion.py`, an expected failure.
