# `take-over` accepts a port's `group_fwd_mask`, and then drops the frames that it forwarded

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** `take-over` accepted a port's `group_fwd_mask`, and the link-local frames that it had forwarded were dropped.

**Cause:** only the bridge's own mask was checked.

**Fix:** `take-over` refuses a port's mask too, and an address on a VLAN or macvlan device above the bridge.

**Tests:** `tests/regression/adoption/port-group-fwd-mask.py`.
