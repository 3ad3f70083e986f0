# A bulk stream loses frames that its lossy path has not dropped

Status: one cause is fixed. Severity 2. Found by an independent model tester, in one of two runs: with 5% loss and 1% duplication on some paths, `stage switched` lost 89 frames.

**Reproduction:** that run's record was not available. The lab passed 20 switches under such faults with release 0.4.0. In virtual time, with a hold pool of 1 MiB and 40,000 frames/s, 0.4.0 lost 154 frames with 4 of the first 28 seeds at a round trip of 6 ms, and up to 1,562 at 16 ms.
Each of those losses was a `drop_hold_overflow` at the start of the stream, while its path was measured. An eviction takes 22 full-size frames, so 89 would be about four of them. That this was the tester's cause is therefore likely, but not proven.

**Cause:** the pool was extended for a list of reasons, such as a switch or a pause. Frames also wait for an MTU measurement or a lifted fence, and a lost probe or marker adds a timeout to those.

**Fix:** a backlog of over an eighth of the pool extends it whenever its peer has answered within 3 s, whatever it waits for.

**Test:** `LossySwitch.LosesOnlyWhatThePathsDrop`.
