# A container leaves its tags by way of its port's address

Fixed, severity 1. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A container has an operator's denied tag, and its host-side port's address begins with `fe`. It sends from that address with another first byte, and becomes a new VM with the default tags.

**Cause:** The agent's `collect_evidence` takes such a source for an assigned address, which overrides the chosen mark of any entry.

**Fix:** The address that matches the port's own replaces only that of a reported VM with a chosen address.

**Test:** `tests/regression/cloud/container-sheds-tags-by-port-address.py`.
