# An egress filter or qdisc on an adopted VXLAN device has no effect

Status: open, with no attempt in code. Severity 3. Found by a developer. The rest of [late-vxlan-filter-bypassed](late-vxlan-filter-bypassed.md).

**Observed:** A filter that discards every frame passes 20 of 20. The host's error names the device.

**Cause:** The classifier redirects a frame before the device's filters and qdisc.

**Considered:** As the last filter, the classifier would miss each frame that an earlier one accepts, and the kernel would send that frame without overlayd's rules. Linux has no hook between the qdisc
and the encapsulation, so the classifier would have to take the encapsulated packet on the uplink.

**Test:** `tests/regression/adoption/late-vxlan-filter-not-applied.py`, an expected failure.
