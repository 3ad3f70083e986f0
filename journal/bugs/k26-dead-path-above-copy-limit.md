# K26: a dead path's frames are not sent again above 250,000 frames/s

Status: fixed. Severity 2. Found by an independent model tester of the core.

**Trigger:** One of four paths is a black hole for 1 s under 300,000 frames/s. It runs overlay-lab, and imports no harness.

**Observed:** 7,945 and 8,835 frames are lost to the black hole, in 2 of 2 runs. The lab also calls both runs void, because its generator stalls for 11 s just after the loss (see leads/new-k1.md). The script counts only the frames that the rule dropped, before that stall.

**Cause:** Above that rate a worker kept no copies for peers whose lanes are spread (src/datapath/transport/sent_frames.h).

**Fix:** a worker copies at every rate.

The stall was the lab's: for each late frame, its receiver walked all later ones. It now indexes them by flow, and the script's run passes.

**Cost:** every sent frame is copied, and hashed at both ends. A vhost-user host's peak rate fell to 0.18 to 0.37 of 0.3.0's, with all other fixes; see [performance](../../docs/performance.md#forwarding-rate).

**Not covered:** a path that takes over 32 MiB before its failure is noticed.

**Tests:** `ResendWithDefaultMemory.DeadPathLosesNoFrameAtAHighRate`, `tests/regression/core/k26-dead-path-above-copy-limit.py`.
