# A brief outage loses its frames if the round trip is over 500 ms

Status: fixed for round trips below 1 s. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** at a round trip of 600 ms, every frame that an outage of 80 ms dropped was lost.

**Cause:** a receiver skipped a gap after 500 ms, before the answer to its request could arrive.

**Fix:** lease requests announce the sender's round trip, and the receiver waits for 1.25 times that if it exceeds 500 ms.

**Limit:** the wait and the transit together count toward the packet lifetime of 2 s, which leases and fences assume. From a round trip of 1 s, no answer fits in it, and the timeout
stays at 500 ms. Below that, there is time for one request only.

**Cost:** on such a pair, the frames behind a gap wait up to 1.1 s for a silent sender. The checkers still allow a receiver's crash to lose them for only 500 ms.

**Tests:** `RetransmissionTest.GapIsFilledAtARoundTripOverHalfASecond`, `tests/regression/record/distant-sender-outage-loss.py`.
