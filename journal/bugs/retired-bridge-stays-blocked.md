# A bridge stays blocked after its VXLAN device, its VMs and its network have been removed

Status: fixed. Severity 3. Found by an independent model tester of the fixes for adopted hosts.

**Trigger:** An operator takes a network off the overlay and keeps its bridge: `ip link delete vxlan100`, `vm remove` for each VM, `network remove`.

**Expected:** The bridge is an ordinary one again, as in 0.3.0. **Observed:** 0 of 20 frames cross it, and the host's error says that its ports match "no adopted VM of VNI 100". No document says how to release it.

**Cause:** `add_bridges_without_tunnel` (src/bridge/port_binder.cc) releases a known bridge only once it has no port at all. Failing closed may be intended; if so, docs/adoption.md should name the way out.

**Fix:** A bridge without a VXLAN device is released once the host has no adopted VM of its network, and no port resembles another adopted VM's.

**Test:** `tests/regression/adoption/retired-bridge-stays-blocked.py`.
