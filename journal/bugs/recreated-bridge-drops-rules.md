# Guests identified by name lose their tag rules on a re-created bridge without a VXLAN device, and no error is shown

Status: fixed. Severity 1. Found by an independent model tester of the fixes for adopted hosts.

**Trigger:** Two guests are identified by `interface` and source address, in a network with `default = "deny"`. The bridge is deleted and re-created with the same ports, and its VXLAN device is not back yet.

**Expected:** The ports are blocked and named in the host's error. **Observed:** 3 s later, 20 of 20 denied frames pass, and the error is empty.

**Cause:** `has_guest_of` (src/bridge/port_binder.cc) recognizes only `fe` addresses, although the port has the `interface` name of a local adopted VM. `detach_unused_devices` has removed the classifier from the ports.

**Fix:** A new bridge without a VXLAN device is also blocked if a port has the `interface` name of such a VM, and if it has a dummy port. A guest with neither that name nor libvirt's address is still not recognized there.

**Test:** `tests/regression/adoption/recreated-bridge-drops-rules.py`.
