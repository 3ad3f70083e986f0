# Permanent entry cuts off moved vm

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The VXLAN devices learn and have permanent entries, which `take-over` accepts. After `vm move`, third hosts drop the moved VM's frames until someone rewrites the entry: no ping, 0 of 5 connections, no drop counter. The script runs at `switched`. Kernel VXLAN would drop them too, but nothing updates an adopted host's entries.

**Likely cause:** Admitted packets cross the VXLAN device (src/bridge/fast_path/receive_admission.h:313), whose `vxlan_snoop` drops a frame that contradicts a static entry. Confirmed for the fast path; the kernel's rule is from memory of its source.

**Test:** `tests/regression/fast_path/permanent-entry-cuts-off-moved-vm.py`.
