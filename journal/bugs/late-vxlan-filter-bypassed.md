# An egress filter or qdisc that is added to an adopted VXLAN device is bypassed with no error

Status: fixed. The error is gone again, because [the filter now applies](late-vxlan-filter-not-applied.md). Severity 3. Found by a developer who read the code.

**How it showed:** A filter that discards every frame passed 20 of 20 after the adoption, and `status` had no error for 12 s, in 3 of 3 runs. So did a qdisc (`--qdisc`). On a host that the kernel owns, neither passed any.

**Cause:** `take-over` refuses them, but `overlayd` did not repeat that check.

**Fix:** Its periodic verification names each such device in the host's error. That error delays no rollout, because `take-over --force` accepts such a device.

**Cost:** One netlink dump for each VXLAN device in each verification.

**Test:** `tests/regression/adoption/late-vxlan-filter-bypassed.py`.
