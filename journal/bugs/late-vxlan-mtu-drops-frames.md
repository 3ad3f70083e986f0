# A new network's bridge keeps the MTU 1500, and full-size frames vanish without a signal

Status: fixed, except for the cases below. Severity 2. Found by an independent model tester of adoption.

**How it showed:** A script added a VXLAN device to its bridge on an adopted host, and set its MTU to 1550 0.3 s later. The bridge and its next guest's port stayed at 1500, and 0 of 20 full-size frames arrived.

**Cause:** overlayd fixes a bridge's MTU before it raises that of the VXLAN device, so the bridge no longer followed.

**Fix:** When the device gets a new MTU and the bridge still has its previous one, overlayd gives the bridge the smallest MTU of its ports, as Linux would.

**What remains**, by reading: overlayd overwrites an MTU that is set in the milliseconds between its listing and its own change, and cannot tell the operator's change of a device with `dev` from
one that follows the lower device. Setting the MTU before the device joins its bridge avoids both.

**Test:** `tests/regression/adoption/late-vxlan-mtu-drops-frames.py`.
