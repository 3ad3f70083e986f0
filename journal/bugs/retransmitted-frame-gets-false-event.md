# A frame that arrived after its retransmission got a suspected too-big event

Status: fixed. Severity 2. A regression of [retransmitted-frame-gets-no-signal](retransmitted-frame-gets-no-signal.md), never released. Found by a run of all scenarios.

**Observed:** `lossy-switch-overflows-hold.toml` had 138 to 1,165 such events in a run.

**Cause:** A retransmission made a frame count as newer than the receipts that the receiver no longer had, so its missing receipt counted as a loss. Disabling the retransmission's time ended the events in 4 of 4 runs.

**Fix:** That time is compared only with the receiver's start. It costs nothing.

**Test:** That scenario, which is Extended.
