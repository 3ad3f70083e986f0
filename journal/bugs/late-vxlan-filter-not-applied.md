# An egress filter or qdisc on an adopted VXLAN device has no effect

Status: open. Severity 3. Found by a developer. The rest of [late-vxlan-filter-bypassed](late-vxlan-filter-bypassed.md).

**Observed:** A filter that discards every frame passes 20 of 20. The host's error names the device.

**Cause:** The classifier redirects a frame before the device's filters and qdisc.

**Failed attempt:** With the classifier as the last `clsact` filter, the discarding filter applied: 0 of 20 frames passed. But behind a filter that only sets a class, the kernel sent all 20 frames
and overlayd none, so they had no rules, tags or negotiated format. A qdisc would still have no effect.

**Not tried:** Linux has no hook between the qdisc and the encapsulation, so the classifier would have to take the encapsulated packet on the uplink.

**Test:** `tests/regression/adoption/late-vxlan-filter-not-applied.py`, an expected failure.
