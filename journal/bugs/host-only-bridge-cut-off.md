# take-over silently cuts off a guest of an unrelated host-only bridge

Status: fixed while the VM runs; [otherwise](stopped-vm-blocks-host-only-bridge.md) open. Severity 1. Found by an independent model tester of adoption.

**How it showed:** A guest of a bridge without an address or a VXLAN device had the MAC address of an adopted VM, which ran on its own bridge. After `take-over`, 0 of 20 frames crossed the other bridge.

**Cause:** The nftables table took every port that sent from an adopted VM's address for that VM's.

**Fix:** For a port that overlayd has listed, it does so only if the VM has no identified port with a carrier. Any other port is still blocked, but only until overlayd writes the table again.

**Test:** `tests/regression/adoption/host-only-bridge-cut-off.py`.
