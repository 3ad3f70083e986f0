# `import` takes a virtual address for the VM's own, against the port's `fe` address

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** the bridge has one entry for a libvirt guest, and it is a further address, as for a VRRP master whose own address has aged out.

**Cause:** `select_mac` (src/adopt/import.cc:60-65) accepts a single entry even if the port's `fe` address belongs to another one.

**Test:** `tests/regression/adoption/import-wrong-primary-mac.py`, an expected failure.
