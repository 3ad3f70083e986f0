# A late original arrives too if its number has become the next expected one

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** frames that a detour delays are retransmitted. If the path had carried a multiple of 8,191 frames when the originals arrived, those were delivered as well.

**Cause:** `ReorderBuffer::admit_frame` looked for a retransmitted copy only if the number was unexpected.

**Fix:** a bitmap of the retransmitted numbers sends those frames through the lookup too. A frame that equals its path's last one is accepted, because a stream of equal frames would otherwise be retransmitted at every wrap.

**Cost:** one bit test for each frame. A new frame with the number and contents of a retransmitted one is discarded and requested, unless it equals its predecessor.

**Tests:** `RetransmissionTest.LateOriginalWithTheExpectedNumberIsDiscarded` and `EqualFrameWithTheNumberOfARetransmittedOneIsAccepted`, and `tests/regression/core/late-original-passes-after-wrap.py`.
