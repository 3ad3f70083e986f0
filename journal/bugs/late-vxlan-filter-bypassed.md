# An egress filter or qdisc that is added to an adopted VXLAN device is bypassed with no error

Status: open. Severity 3. Found by a developer who read the code.

**How it shows:** A filter that discards every frame passed 20 of 20 after the adoption, and `status` had no error for 12 s, in 3 of 3 runs. So did a qdisc (`--qdisc`). On a host that the kernel owns, neither passed any.

**Cause:** The classifier redirects a frame before the device's filters and qdisc. `take-over` refuses them, but `overlayd` does not repeat that check.

**Not tried:** Repeat the check on tc events and report the device. Applying the filter needs a redirect behind the device's qdisc.

**Test:** `tests/regression/adoption/late-vxlan-filter-bypassed.py`, an expected failure.
