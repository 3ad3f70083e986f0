# A guest that starts on a host-only bridge is cut off while an adopted VM with its MAC address is stopped

Status: fixed. Severity 1. Found by a developer. The rest of [stopped-vm-blocks-host-only-bridge](stopped-vm-blocks-host-only-bridge.md).

**Observed:** 0 of 20 frames cross that bridge. By reading, an older guest is cut off too if overlayd restarts, or a host-only bridge gets a port or has one without a carrier, while the VM is stopped.

**Cause:** The host sees the same ports and frames as when the VM itself restarts on a bridge that does not have its VXLAN device yet. There it must be blocked, as
`restarted-vms-beside-host-only-guest.py` requires, so no rule can serve both. An IP address on the bridge exempts it.

**Not tried:** For the older guest, a saved set of pairs of a port and an address.

**Fix:** No rule reads a source address any more. New ports are blocked only while two VMs of a network with rules are stopped. The error then names them, and an alias exempts the bridge, which `stopped-vms-block-declared-bridge.py` checks. See [bridge-isolation](../bridge-isolation.md).

**Test:** `tests/regression/adoption/stopped-vm-blocks-new-host-only-guest.py`.
