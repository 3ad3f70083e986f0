# A frame is lost if its retransmission is dropped too

Status: open. Severity 2. Found by an independent model tester of paths.

**How it shows:** 13 of 79,000 frames were lost at 1% random loss. The script drops one frame and its retransmission, and 99 of 100 arrive.

**Cause:** the receiver skips a frame that is still missing after the sender's answer, unless its own uplink has just overflowed (src/datapath/transport/repair_receiver.cc).

**Not tried:** requesting it again until the gap's timeout. Each attempt delays the path's later frames by another round trip.

**Test:** `tests/regression/adoption/twice-dropped-frame-lost.py`, an expected failure.

**Release 0.5.0:** the script runs with [loss repair](../loss-repair.md), and shows the same limit.
