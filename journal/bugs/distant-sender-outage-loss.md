# A brief outage loses its frames if the round trip is over 500 ms

Status: open. Severity 2. Found by an independent model tester of the sequence numbers.

**How it shows:** at a round trip of 600 ms, every frame that an outage of 80 ms drops is lost.

**Cause:** a receiver skips a gap after 500 ms, before the answer to its request can arrive. Its wait counts toward the packet lifetime of 2 s, which leases and fences assume.

**Not tried:** a timeout that follows the round trip. A receiver that sends no frames has no estimate of it, so the sender would have to announce one.

**Test:** `tests/regression/record/distant-sender-outage-loss.py`, an expected failure.
