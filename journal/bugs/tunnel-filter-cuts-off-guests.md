# An ingress filter with a `flowid` on an adopted VXLAN device drops every inbound frame

Status: fixed. Severity 3. Found by an independent tester of the kernel connectors.

**How it showed:** 0 of 20 frames arrived, with no error and no counter.

**Cause:** The filter's class overwrote `skb->tc_index`, which names the receivers of a frame from overlayd.

**Fix:** The classifier also runs on a VXLAN device's ingress, before the filters, and saves the value for its CPU. The guests' ports restore it, so the filter keeps applying.
By the code, this does not cover a class from `:8000`, or IPv6 fragments that connection tracking has reassembled behind such a filter.

**Cost:** One more run of the ingress program for each inbound frame.

**Test:** `tests/regression/adoption/tunnel-filter-cuts-off-guests.py`.
