# `import` and `take-over` refuse ports whose address begins with `fe` but is not derived from the guest's

Status: fixed. Severity 3. Found by an independent model tester of the fixes for adopted hosts.

**Trigger:** A guest port has the constant address `fe:ff:ff:ff:ff:ff`, as Xen sets it. The VM is identified by its interface name and source address.

**Expected:** Both commands accept it, as in 0.3.0. **Observed:** `import` exits 2 and asks for `--mac` for the port. `take-over` exits 3 with the false statement "its guest has an address that VM vm lacks",
and only `--force` proceeds, which disables every other check too.

**Cause:** `has_derived_address` (src/adopt/host_view.cc) takes any set address that begins with `fe` for libvirt's.

**Fix:** `fe:ff:ff:ff:ff:ff` counts as no derived address. Other set addresses that begin with `fe`, as LXC's, cannot be told from libvirt's, and still need `--mac` and `--force`.

**Test:** `tests/regression/adoption/fixed-port-address-refused.py`.
