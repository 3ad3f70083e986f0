# A delay spike on some paths makes the receiver discard frames that the sender can no longer repeat

Status: open. Severity 1. Found by an independent model tester of the core.

**Trigger:** one VM sends 500 Mbit/s of 1,400-byte frames. Two of four paths become 350 ms slower for 2 s. The underlay drops nothing.

**Observed:** 398, 186 and 290 of 384,000 frames are lost in 3 of 3 runs, and 633 on the UDP uplink. Each reached the live receiving host.

**Cause (from the counters of a larger run, and the rate control):** after 110 ms the sender has the slow path fenced, so the receiver discards what is still
on it (`drop_fenced`). The sender keeps only 4 MiB of copies (src/datapath/sent_frames.cc:10), which is 66 ms of this stream, and none above 250,000 frames/s.

**Test:** `tests/regression/core/slow-path-discards-frames.sh`, an expected failure.
