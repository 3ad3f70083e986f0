# A host with several active peers loses the frames of an outage of 280 ms

Status: fixed for an outage of the sender's link. Severity 2. A regression from release 0.4.0, under defaults. Found by an independent model tester of loss.

**How it shows:** seed 9104 of the promise check lost 50 frames of the default network in a partition of 283 ms. With seven peers at 150 frames/s each, six outages
of 280 ms lost 149 frames. One peer lost none, and neither did release 0.4.0 with seven.

**Cause (from the code, not traced):** the lanes pause 110 ms after an unanswered lease request. `ControlBudget::allows_check` grants a host 50 requests a second, or one for every
100 frames, and beyond that a pair asks only every 256 frames or 500 ms. An outage of up to about 610 ms can therefore end before the pause. The next frame is then delivered,
and the earlier ones are not sent again. The sequence numbers of release 0.4.0 repaired them.

**Fix:** once a request is 20 ms overdue and no peer has answered since, every active peer is checked regardless of the budget, and pauses 110 ms after that first request.
It costs nothing while any peer answers. The script lost 0 frames and resent 2,288.

**Not fixed:** an outage of under 610 ms toward one peer of many. Its detection needs a packet from each peer in that time, which would be 12% of a stream of 150 frames/s.
The receiver could instead hold the first frame after a silence until the sender has compared counts. That costs a round trip at the start of many bursts, and needs the same test in the classifier.

**A quick restart** of the receiver had the same effect. Linux limits its ICMP errors, and the frames used them up before a lease request was refused. An error that quotes an unacknowledged frame now ends the lease
(`tests/regression/record/quick-restart-loses-frames-by-default.py`).

**Test:** `tests/regression/core/many-peers-lose-short-outage.py`.

**The remainder is a [limit](../../docs/limits.md).** Kernel VXLAN loses those frames too, and more frequent requests would add to [control packets](../control-packets.md) that are already over their goal.
