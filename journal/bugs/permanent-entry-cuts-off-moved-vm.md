# Permanent entry cuts off moved vm

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The VXLAN devices learn and have permanent entries, which `take-over` accepts. After `vm move`, third hosts drop the moved VM's frames until someone rewrites the entry: no ping, 0 of 5 connections, no drop counter. The script runs at `switched`. Kernel VXLAN would drop them too, but nothing updates an adopted host's entries.

**Cause:** Admitted packets cross the VXLAN device. If it learns, `vxlan_snoop` drops a frame that contradicts a static entry, and nothing updated such an entry after a move.

**Fix:** `overlayd` removes a VM's static entry from a device that learns when the VM's move is armed, or when the tables give it another host. The device then learns the address, and a hand-back writes the entry from the inventory, as before. After a move that was not armed, the entry still drops the frames between the workers' update and its removal.

Turning the device's learning off was rejected, because `sync` and the hand-back choose their entries by that setting. Punting the VM's frames would have kept it on the slow path for good.

**Test:** `tests/regression/fast_path/permanent-entry-cuts-off-moved-vm.py`.
