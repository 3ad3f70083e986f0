# A brief outage loses frames if its gap needs several long round trips

Status: fixed, and later also [at a round trip over 500 ms](distant-sender-outage-loss.md). Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** at a round trip of 300 ms and 5,100 frames/s, each outage of 80 ms lost about 330 frames.

**Cause:** a receiver requested 128 frames in each round trip, and skipped the gap after 500 ms.

**Fix:** a request also names up to 896 consecutive further frames. The sender sends as many as 16,384 frames/s allow in one round trip, so nothing changes below 8 ms.
Repeated requests stay at 128 frames, because all of them may be answered.

**Cost:** a burst of up to 1,024 frames. A gap of more than that for each round trip in 500 ms still loses its rest.

**Tests:** `RetransmissionTest.LongGapIsFilledAtALongRoundTrip`, `tests/regression/record/long-round-trip-outage-loss.py`.
