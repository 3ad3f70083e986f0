# The segments of two networks' frames are joined, and one network gets the other's frame

Status: fixed before any release had it. Severity 1. Found by an independent model tester of the fix for [a falling MTU](falling-mtu-loses-fragmentable.md), which had caused it.

**How it showed:** two networks with the same addresses each sent a datagram without DF, equal in the first 392 bytes. A burst dropped the last three segments of one and the first of the other, and the first network got the second frame.

**Cause:** the hash covered only the inner frame, so nothing tied the first segment's tunnel header to the others.

**Fix:** every segment names its frame's sequence number, and the hash covers the tunnel header too. Segments now serve only frames whose lease has ended.

**Tests:** `RetransmissionTest.SegmentsOfTwoPacketsAreNotCombined`, `tests/regression/core/spliced-segments-cross-networks.py`.

**Release 0.5.0:** [loss repair](../loss-repair.md) has no segments, because a repair waits for a lease. The unit test went with them. The script still drops two networks' repairs, and checks that neither reaches the other.
