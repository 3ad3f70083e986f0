# An ingress filter with a `flowid` on an adopted VXLAN device drops every inbound frame

Status: fixed. Severity 3. Found by an independent model tester of the kernel connectors.

**How it showed:** 0 of 20 frames arrived, with no error and no counter.

**Cause:** The filter's class overwrote `skb->tc_index`, which names the receivers of a frame from overlayd.

**Fix:** The classifier also runs on a VXLAN device's ingress, before the filters, and copies the value into `skb->priority`. The guests' ports restore both, so the filter keeps applying.

**Failed attempt:** A per-CPU copy, used if `tc_index` had lost its flag, delivered 0 of 20 frames with a class from `:8000`, and 0 of 2 IPv6 fragments under connection tracking.

**Cost:** One more run of the ingress program for each inbound frame. A bridge's netfilter rules see that priority, and a host that also overwrites the priority still loses the frames.

**Test:** `tests/regression/adoption/tunnel-filter-cuts-off-guests.py`, and `tunnel-filter-drops-fragments.py` beside it.
