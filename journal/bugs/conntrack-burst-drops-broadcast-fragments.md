# With conntrack on the bridge, an adopted host loses fragmented broadcasts under load

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** Amid bursts of unicast, two guests of one host got 2,979 and 2,976 of 3,000 fragments.

**Cause:** A copy is shared only with the guests that have it next in their queues. The other copies met it in one reassembly queue.

**Fix and cost:** See [conntrack-move-drops-broadcast-fragments](conntrack-move-drops-broadcast-fragments.md).

**Test:** `tests/regression/adoption/conntrack-burst-drops-broadcast-fragments.py`.
