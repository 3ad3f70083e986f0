# The slow path mixes the classes of a guest's VLANs

Status: fixed. Severity 2. Found at 04e7c799 by an independent model tester of the datapath's fixes. It is a regression of bf20bdb7: release 0.5.0 ignores the class, and keeps the order.

**Trigger:** A bridge rule sets the priority of one of a guest's VLANs, and the uplink has HTB. The guest sends on two VLANs to one MAC address. Two EtherTypes have the same effect.

**Observed:** 110 to 152 of 200 frames of the limited VLAN are reordered, and 29 to 78 of 200 of the other.

**Cause:** `hash_frame_flow` (src/bridge/fast_path/frame_classes.h) gives all unsupported frames between two addresses one entry. The lane filter reads it later, and finds the class of the last punted frame.

**Fix:** The key covers every frame's VLAN tags and ether type, and the addresses, DSCP, protocol and ports of any IP packet. A later fragment has its datagram's identification in place of the ports.

**Test:** `tests/regression/fast_path/slow-path-mixes-vlan-classes.py`.
