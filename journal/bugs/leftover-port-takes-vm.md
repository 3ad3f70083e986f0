# Leftover port takes vm

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A Proxmox guest leaves its firewall bridge on the old node, because its QEMU was killed there. At the guest's next stop and start, that port without a TAP device gets the VM, and the real guest has no network.

**Cause:** The firewall bridge's port kept its carrier and its address mark without a guest.

**Fix:** A port whose firewall bridge has no other port with a carrier is no guest's port.

**Test:** `tests/regression/cloud/leftover-port-takes-vm.py`.
