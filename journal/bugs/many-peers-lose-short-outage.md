# A host with several active peers loses the frames of an outage of 280 ms

Status: open. Severity 2. A regression from release 0.4.0, under defaults. Found by an independent model tester of loss.

**How it shows:** seed 9104 of the promise check lost 50 frames of the default network in a partition of 283 ms. With seven peers at 150 frames/s each, six outages
of 280 ms lost 149 frames. One peer lost none, and neither did release 0.4.0 with seven.

**Cause (from the code, not traced):** the lanes pause 110 ms after an unanswered lease request. `ControlBudget::allows_check` grants a host 50 requests a second, or one for every
100 frames, and beyond that a pair asks only every 256 frames or 500 ms. An outage of up to about 610 ms can therefore end before the pause. The next frame is then delivered,
and the earlier ones are not sent again. The sequence numbers of release 0.4.0 repaired them.

**Not tried:** a larger budget, which costs control traffic, or checking all peers once one is overdue.

**Test:** `tests/regression/core/many-peers-lose-short-outage.py`, an expected failure.
