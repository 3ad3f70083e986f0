# Leftover port takes vm

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A Proxmox guest leaves its firewall bridge on the old node, because its QEMU was killed there. At the guest's next stop and start, that port without a TAP device gets the VM, and the real guest has no network.

**Likely cause:** Read: src/adopt/proxmox_guests.cc:83 recognizes the leftover device, but src/adopt/port_discovery.cc:95 reports it as running from its old mark.

**Test:** `tests/regression/cloud/leftover-port-takes-vm.py`.
