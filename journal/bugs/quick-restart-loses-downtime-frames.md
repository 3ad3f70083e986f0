# A receiver that restarts quickly loses the frames of its downtime

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** under 2,000 frames/s, 11 of 16 immediate restarts lost 52 to 117 frames. A downtime of 0.5 s lost none.

**Cause:** the start check's engines have no crash log. One that read a tenant frame therefore marked the crash log's last frames as invalid, and the next engine could not name its gap.
With that fixed, 7 of 16 restarts still lost frames: the new process closed the format that its stage forbids, and every closing skipped the gaps of both formats.

**Fix:** those engines deliver nothing, so they leave that mark alone. A closing skips only the gaps of formats that are not offered.

**Tests:** `RetransmissionTest.FramesThatAStartCheckReadsAreSentAgain`, `KernelReceiverTest.ClosingOfAnotherFormatKeepsAGap`, `tests/regression/record/quick-restart-loses-downtime-frames.py`.
