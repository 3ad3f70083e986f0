# K26: a dead path's frames are not sent again above 250,000 frames/s

Status: open. Severity 2. Found by an independent model tester of the core.

**Trigger:** One of four paths is a black hole for 1 s under 300,000 frames/s. It runs overlay-lab, and imports no harness.

**Observed:** 7,945 and 8,835 frames are lost to the black hole, in 2 of 2 runs. The lab also calls both runs void, because its generator stalls for 11 s just after the loss (see leads/new-k1.md). The script counts only the frames that the rule dropped, before that stall.

**Cause (from the documents and journal, not traced anew):** Above that rate a worker keeps no copies for peers whose lanes are spread (src/datapath/sent_frames.h).

**Test:** `tests/regression/core/k26-dead-path-above-copy-limit.py`, an expected failure.
