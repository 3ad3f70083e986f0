# take-over cuts off a guest whose inbound rate cap is on an ifb device

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** An egress filter of the guest's port redirected to an `ifb` device. After `take-over`, the guest got 0 of 20 local and 0 of 20 remote frames, with no error.

**Cause:** The `ifb` device sends each frame through the port's egress again, as that frame's ingress device. The classifier took it for an unattached port.

**Fix:** overlayd gives each `ifb` device a role in the classifier, which passes the frames that return from one.

**Cost:** An `ifb` device gets the ingress program, which does nothing there. One that is created later passes these frames only once overlayd has seen it. A redirect by an nftables egress chain
precedes the classifier, so its frames would pass unchecked; by reading.

**Test:** `tests/regression/adoption/egress-ifb-cuts-off-guest.py`.
