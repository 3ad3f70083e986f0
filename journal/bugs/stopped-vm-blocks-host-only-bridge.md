# A guest of a host-only bridge is cut off while an adopted VM with its MAC address is stopped

Status: open. Severity 1. Found by a developer. The rest of [host-only-bridge-cut-off](host-only-bridge-cut-off.md).

**Observed:** 0 of 20 frames cross that bridge until the VM has its own port again. The host has no error.

**Cause:** The guest looks like the VM itself on a bridge that does not have its VXLAN device yet, where it would reach other such VMs without the rules.

**Rejected without a trial:** Exempting every bridge that has guests while the network has its own bridge would trade this outage for that leak.

**Not tried:** Remembering the ports that have sent from the address while the VM ran elsewhere.

**Test:** `tests/regression/adoption/stopped-vm-blocks-host-only-bridge.py`, an expected failure.
