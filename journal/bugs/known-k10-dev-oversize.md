# Behind a VXLAN device created with `dev`, oversize frames get no signal

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** Behind a VXLAN device created with `dev`, 3 packets of 8,028 bytes with DF got no signal.

**Cause:** Linux limits that device's MTU, and the bridge drops a larger frame before the classifier's egress hook.

**Fix:** The guest's ingress hook gives such a frame to overlayd, marked so that it gets only its signal: it has not passed the
bridge's filters.

**Attempts:** A classifier that read the MTU with `bpf_check_mtu` did not load, so it is in the device's map entry.
Pointing the device's `dev` at `lo` during the adoption was rejected without a trial, because a failed restoration
would cut the host off at `hand-back`.

**Cost:** Still without a signal are group-addressed frames, those from a shared or unlisted address, and those on a bridge with a
gateway, since the hook cannot tell whether a local guest gets them. An IPv4 packet without DF is refused, not fragmented.

**Test:** `tests/regression/adoption/known-k10-dev-oversize.py`.
