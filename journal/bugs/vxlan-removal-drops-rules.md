# A bridge that loses its VXLAN device loses tag rules, source checks and host isolation

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** After `ip link delete vxlan100`, denied and spoofed frames passed between the guests, and reached the host's
stack.

**Cause:** A bridge counted as a network only while it had a VXLAN port, and overlayd detached the classifier from all others.

**Fix:** A bridge keeps the VNI that the classifier's map has for it, and is named in the host's error. Its ports are blocked if
another bridge has taken that VNI, or if it is new and a port has the address of an adopted VM whose network has no VXLAN device.
overlayd also checks every attachment and static entry after each link, address or tc event, and once a second.

**Cost:** Guests that start on a new bridge before its VXLAN device do not reach each other until that exists. The periodic check
takes at most 5% of the control thread.

**Test:** `tests/regression/adoption/vxlan-removal-drops-rules.py`, `tests/regression/adoption/kernel-state-changes.py`.
