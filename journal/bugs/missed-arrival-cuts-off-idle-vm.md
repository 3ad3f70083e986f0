# Missed arrival cuts off idle vm

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A Proxmox guest with `firewall=1` migrates to a host that has a VM with rules, while its `overlayd` is down or (`--pause`) paused. Afterwards the move stays armed, and the guest gets no frame, not even ARP, until it sends by itself.

**Cause:** Only a frame that the new host had noticed ended an armed move.

**Fix:** The entry of an armed move records that the old port has gone. The controller then records the arrival, unless the new port still awaits its guest.

**Test:** `tests/regression/cloud/missed-arrival-cuts-off-idle-vm.py`.
