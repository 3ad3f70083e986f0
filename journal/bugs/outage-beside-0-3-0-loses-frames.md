# A brief outage beside a host of release 0.3.0 loses its frames

Status: open. Severity 2. Found by an independent model tester of paths.

**How it shows:** 20 outages of 14 to 290 ms lost 13,700 frames, in both directions. The script drops one frame toward such a host, and 99 of 100 arrive.
By the code, a host's frames also lack numbers for the 5.1 s before its handover to 0.3.0.

**Cause:** release 0.3.0 neither sends nor reads sequence numbers, so it delivers what follows a gap at once. A frame that was sent again afterwards would be
out of order. As a sender, it answers no request for a missing frame.

**Not tried:** no change in code. Toward 0.3.0, a sender could keep the order only by waiting for an acknowledgement of each frame. From 0.3.0, only an upgrade helps.

**Test:** `tests/regression/adoption/outage-beside-0-3-0-loses-frames.py`, an expected failure.
