# Frames sent into a short partition are not sent again

Status: fixed for outages over 150 ms. Severity 2. Found by an independent model tester of a whole cluster under load.

**How it showed:** frames sent into a partition of 1 to 3 s, or as a filter changed, were lost although no timeout had passed.

**Cause:** only a fence made the sender repeat frames, and a path that recovers gets none. The sender also kept sending under its lease, so a new frame
arrived first, after which the lost ones could only have been reordered.

**Fix:** lanes pause once the peer has been silent for 110 ms, or a reply lacks their last frame. A marker's reply names the last frame of its path, and those after it are sent again.
That happens once until the path delivers a frame, because one that the underlay always drops would loop.

**Failed attempt:** pausing again whenever the pool fell below its limit kept it full, and a delay of 150 ms under a bulk flow lost 8,778 frames. A pause that fills
half the pool now ends for 3 s, and the pool grows meanwhile.

**Cost:** if only replies are lost, frames wait from 110 ms on, instead of flowing until the lease ends.

**Still lost:** frames that a later one has overtaken. That is so if the outage ends within about 150 ms, or the pause ends for lack of memory, or the peer runs release 0.3.0.
Repeating them in order would need a receiver that holds frames behind a gap, and VXLAN has no field that shows one.

**Test:** `PartitionTest` in `tests/datapath/outage_test.cc`.
