# Partitions and dead paths lose frames of which the sender has copies

Status: fixed. Severity 2. Found by the simulation with `--check-resend`: 12 of 3,000 seeds failed with `--faults stage,partition`, and 3 of 4,000 with `--faults stage,black-hole`.

| Seeds | Cause | Fix | Test in `retransmission_test.cc` |
|---|---|---|---|
| 506, 1691, 2494, 3230 | The lease had expired or was being released, so the sender refused the request | It sends the frames as segments, which are control messages and need no lease | `GapIsFilledAfterTheLeaseHasExpired` |
| 2476, 2819 | Any path fence request skipped all gaps of its sender, even if the fence was refused | It skips only those of the requested paths that have been silent for 55 ms, and is refused for the others | `FenceRequestKeepsTheGapOfAWorkingPath` |
| 348, 1805, 1917 | After one resend that no reply acknowledged, the path's next loss counted as a second loss of the same frames | The sender compares their hashes | `FrameThatWasLostTwice…` |
| 729, 766, 989 | The gap began with frames whose copies had expired, so no digest matched | The request has the path's idle time, which proves that no remaining copy has arrived | `GapThatBeginsWithExpiredFrames…` |
| 1030, 2497 | After 5.1 s, a build without the format counted as a drain, and no fence reported the lost frames | That takes 6.5 s | `FramesOfAFormatThatItsBuildLacks…` |
| 2877 | After 3 s, a reply omits the path's last frame, and its idle time hides a loss just after that frame | Unacknowledged copies on such a path prompt a marker | `LastFrameOfABurstSurvivesALongPartition` |

**Failed attempt:** segments alone caused a format mismatch in 42 of 3,000 seeds, because a marker opened a gap in a format that had closed. It no longer does (`FramesOfAClosedFormat…`).

**Cost:** a path whose gap stays unanswered while its packets arrive is fenced only after the gap's timeout.
