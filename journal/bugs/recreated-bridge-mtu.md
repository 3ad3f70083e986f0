# A re-created bridge gets the MTU 65535, and libvirt can start no guest on it

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** A bridge that was created again around its old VXLAN device got the MTU 65535.

**Cause:** The device kept its raised MTU outside a bridge, and overlayd forgot the original one.

**Fix:** overlayd restores the MTU when the device leaves its bridge. If it joins another first, overlayd lowers it, fixes that
bridge's MTU and raises it again.

**Test:** `tests/regression/adoption/recreated-bridge-mtu.py`, `tests/regression/adoption/kernel-state-changes.py`.
