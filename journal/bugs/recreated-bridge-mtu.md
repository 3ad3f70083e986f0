# A re-created bridge gets the MTU 65535, and libvirt can start no guest on it

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** on an adopted host, a bridge is deleted and created again, and its VXLAN device joins the new one.

**Cause:** the VXLAN device keeps its raised MTU when it leaves its bridge, and `detach_unused_devices` (src/bridge/port_binder.cc:423) forgets
`original_mtu`. `attach_tunnel` fixes a bridge's MTU only while it raises the device's (lines 361-371).

**Test:** `tests/regression/adoption/recreated-bridge-mtu.py`, an expected failure.
