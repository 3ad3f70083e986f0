# A guest of a host-only bridge is cut off when an adopted VM with its MAC address stops

Status: fixed for a guest that has run beside the VM; [other cases](stopped-vm-blocks-new-host-only-guest.md) are open. Severity 1. Found by a developer. The rest of [host-only-bridge-cut-off](host-only-bridge-cut-off.md).

**How it showed:** 0 of 20 frames crossed that bridge until the VM had its own port again. The host had no error.

**Cause:** The guest looked like the VM itself on a bridge that does not have its VXLAN device yet, where it would reach other such VMs without the rules.

**Fix:** A port that had a carrier on that bridge while the VM ran is not the VM's. The address blocks no listed port while all ports of host-only bridges are of that kind.

**Tests:** `stopped-vm-blocks-host-only-bridge.py` in `tests/regression/adoption`. `restarted-vms-beside-host-only-guest.py` checks that the VMs themselves stay blocked there.
