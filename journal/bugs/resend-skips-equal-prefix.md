# After a fence, lost frames are not resent if their first 128 bytes equal those of the last delivered frame

Status: open. Severity 2. Found by an independent model tester of the core.

**Trigger:** A flow of 5,000 frames a second whose frames have one size and differ only after byte 128, as in a guest's own
tunnel without UDP checksums. Its path dies (here UDP 6081 is filtered at `switched`).

**Observed:** 27, 3 and 30 of 15,000 frames are lost, in 3 of 3 runs.

**Cause:** `get_fingerprint()` (src/wire/frame_digest.h:24) hashes only 128 bytes. `SentFrames::list_lost_frames()`
(src/datapath/sent_frames.cc:114) takes the newest copy with that fingerprint from before `last_delivery` for delivered, and
`get_last_delivery()` is late by 1/32 of the idle time plus the reply's delay.

**Test:** `tests/regression/core/resend-skips-equal-prefix.py`, an expected failure.
