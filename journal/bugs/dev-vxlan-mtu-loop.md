# A VXLAN device created with `dev` puts overlayd into an endless loop of MTU changes

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** With a VXLAN device created with `dev`, overlayd caused thousands of link events a second and had a permanent
error.

**Cause:** Linux reports a maximum MTU of 65535 but rejects more than the lower device's less 50. Each attempt first changed the
bridge's MTU, and those events started the next.

**Fix:** The limit is computed from the lower device, and a bridge's MTU is fixed once for each VXLAN device that joins it.

**Test:** `tests/regression/adoption/dev-vxlan-mtu-loop.py`.
