# An adopted bridge with 200 guests carries only about 20 broadcasts a second

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** 200 guests on one bridge got about 160 of 500 broadcasts at 100 a second.

**Cause:** overlayd wrote one copy for each guest, and the bridge flooded each to all ports.

**Fix:** Each port still queues its own copy, so rules, counters, moves and handovers are unchanged. The first port to send a copy
takes the same frame from the head of its neighbors' queues and writes it once, with the index of a set of slots that the
classifier checks on egress.

**Attempts:** Sharing only while the queues are empty was rejected on paper: one deferred broadcast costs so much that they would
never empty again.

**Cost:** Each broadcast for an adopted guest passes through its port's queue.

**Test:** `tests/regression/adoption/broadcast-cost-quadratic.py`, `tests/regression/adoption/shared-broadcast-copies.py`.
