# An Ethernet link that stops for over 1 s loses queued frames

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Observed.** Three stops of 1.5 s under 6,400 frames/s lost 7 of 57,600 frames.

**Cause.** Frames expire after 1 s in the uplink's queue. A lease request from before them was already in the link's ring, and its reply ended the pause of the lanes.
Held frames then overtook the expired ones, which were therefore not sent again.

**Fix.** The uplink reports up to when packets have expired, and a reply to an earlier lease request is ignored. The next reply lacks the last frame, so the usual resend follows.
Sequence numbers alone, in a build from shortly before they were merged, still lost 5 frames in 2 of 2 runs.

**Cost.** The lanes resume up to a round trip later.

**Tests.** `tests/regression/stress/stopped-link-loses-queued-frames.py` and `FullLink.AReplyFromBeforeAnExpiryDoesNotEndThePause`.
