# A new network's bridge keeps the MTU 1500, and full-size frames vanish without a signal

Status: fixed, except for the cases below. Severity 2. Found by an independent model tester of adoption.

**How it showed:** A script added a VXLAN device to its bridge on an adopted host, and set its MTU to 1550 0.3 s later. The bridge and its next guest's port stayed at 1500, and 0 of 20 full-size frames arrived.

**Cause:** overlayd fixes a bridge's MTU before it raises that of the VXLAN device, so the bridge no longer followed.

**Fix:** When the device gets a new MTU and the bridge still has its previous one, overlayd gives the bridge the smallest MTU of its ports, as Linux would.

**A race in that fix** failed the test in a loaded CI run: overlayd overwrote an MTU that was set between its listing and its own change. It now leaves a device that is down and its bridge
alone. For one that is up, it reads the replaced MTU from the link notifications, because rtnetlink has no compare-and-swap.

**A running device with `dev`** lost the operator's MTU, because overlayd took every lower value for an earlier limit of the lower device. It now compares the value with the limit that it has recorded.

**What remains**, by reading: overlayd overwrites a bridge's own MTU that is set during the three requests that fix it. Setting the MTUs before the device is up avoids that.

**Tests:** `tests/regression/adoption/late-vxlan-mtu-drops-frames.py`, `TunnelMtuTest`.
