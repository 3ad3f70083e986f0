# The fence of one path loses the frames of another path's gap

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** with 2% of the originals dropped at a round trip of 100 ms, four dead ports cost the live paths 15 to 20 frames.

**Cause:** a fence request made the receiver skip every gap of its sender, whichever paths it named.

**Fix:** it [skips only the gaps of the named paths that are silent](partition-loses-frames-with-copies.md).

**Tests:** `RetransmissionTest.FenceRequestKeepsTheGapOfAWorkingPath`, `tests/regression/core/fence-abandons-other-gaps.py`.

**Not traced:** on a loaded machine, the script still lost 3 or 4 frames in 2 of 6 runs. A gap that is open on a path when its port dies would explain that, because its retransmissions are dropped too.

**Traced in release 0.5.0:** that guess was right, and it had two parts. The fence released the held frames, so the missing one counted as overtaken. Now a sender with all copies says so,
the fence discards the held frames, and all are sent again in order. After that, 5 of 8 runs still lost 1 to 3 frames: at a round trip of 100 ms the fence came after about 600 ms, and the gap had timed out at 500 ms.
A gap on a silent path of a live sender now waits ten round trips. 6 of 6 runs then passed. The unit test is `LossRepairTest.PathThatDiesWithAnOpenGapLosesNoFrame`.
