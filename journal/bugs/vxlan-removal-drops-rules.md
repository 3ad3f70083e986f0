# A bridge that loses its VXLAN device loses tag rules, source checks and host isolation

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** `ip link delete vxlan100` on an adopted host, as `ifdown` or a network agent does, while the guests run.

**Cause:** a bridge counts as a network only while it has a VXLAN port (src/bridge/vxlan_network.cc:55-60). Without one,
`detach_unused_devices` (src/bridge/port_binder.cc:416-429) removes the classifier from the bridge and from all its guest ports. Lines
116-120 see that a VNI has adopted VMs but no VXLAN device, and record no problem.

**Test:** `tests/regression/adoption/vxlan-removal-drops-rules.py`, an expected failure.
