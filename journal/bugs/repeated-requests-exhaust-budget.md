# Repeated requests use up the retransmission budget

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** with one-way traffic, a round trip of 200 ms and 1,000 drops/s, the sender repeated 193,000 frames for 10,000 drops, and about 5,100 were lost. The budget is shared with the worker's other peers.

**Cause:** a receiver that sends no frames has no round-trip estimate, and repeats its request after 10 ms. The sender answered every copy.

**Fix:** the sender answers one request for a gap and first number in each round trip, or every 150 ms. The same run now repeats 22,000 frames and loses none.

**Failed attempt:** that alone lost up to 4,000 frames. The receiver now ignores the refusal of a request with an outdated first number, which removed that loss in 3 of 3 runs. Why the sender refused was not traced.

**Cost:** an answer that is lost together with its end message is repeated up to 150 ms later. The peers still share one budget.

**Tests:** `RetransmissionTest.RepeatedRequestIsAnsweredOnceInARoundTrip`, `RefusalOfAnOutdatedRequestKeepsTheGap` and `SteadyLossAtALongRoundTripLosesNoFrame`, `tests/regression/core/repeated-requests-exhaust-budget.py`.
