# A guest that moves to its gateway's host loses the broadcasts from addresses without an index

Status: fixed. Severity 2. Found by an independent model tester of adoption. A regression of abe0871.

**How it showed:** The gateway had sent from 1,000 unlisted addresses. The guest lost 214 of 600 broadcasts.

**Cause:** The classifier dropped the bridge's copy while the pair was diverted, but overlayd delivered the tunnel's copy only while the source had routes.

**Fix:** overlayd delivers that copy for as long as the pair is diverted. The classifier counts a frame without an annotation too. overlayd cannot match that count,
so the diversion ends only after 0.5 s without such a frame.

**Failed attempt:** Letting the bridge deliver those broadcasts again repeated 21 to 41 of 600 and reordered some.

**Cost:** While such frames continue after a move, the gateway's frames for the moved guest pass through overlayd.

**Test:** `tests/regression/adoption/gateway-without-index-loses-broadcasts.py`.
