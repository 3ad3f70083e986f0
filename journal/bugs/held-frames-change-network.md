# A new port's held frames are released into another network if the port changes its bridge

Status: fixed. Severity 1. Found by an independent model tester of adoption. A regression of abe0871.

**How it showed:** An unidentified port sent on br100 and then moved to br200, where a VM had the same MAC address. VNI 200 got 20 of 20 frames.

**Cause:** A held frame had only its port's ifindex, and returned to that port on whichever bridge it was by then.

**Fix:** The classifier tags the frame with the VNI too, and overlayd drops it if the port has another VNI at the release. That also covers a device that reuses an ifindex.

**Cost:** The frames that a guest sends while its bridge is blocked for lack of a VXLAN device are dropped, even if that device comes within a second.

**Test:** `tests/regression/adoption/held-frames-change-network.py`.
