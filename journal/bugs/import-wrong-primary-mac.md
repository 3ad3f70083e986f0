# `import` takes a virtual address for the VM's own, against the port's `fe` address

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** `import` gave a libvirt guest its VRRP address as `mac`, and after `take-over` 0 of 20 frames from its own were
delivered.

**Cause:** a port's only forwarding entry was accepted against the port's `fe` address.

**Fix:** `import` asks for `--mac`, and `take-over` refuses a port whose `fe` address belongs to no address of its VM. An address
that Linux chose at random (`addr_assign_type`) does not count, since one in 64 of those begins with `fe`.

**Tests:** `tests/regression/adoption/import-wrong-primary-mac.py`, `TakeOverNamesAnUnfinishedMoveAndAPortAddressOfAnotherGuest`.
