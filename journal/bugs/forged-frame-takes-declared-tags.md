# One forged frame takes the tags that are declared for another guest

Fixed, severity 1. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A guest on h2 sends one frame from the chosen address of a guest on h1, and so has its reported VM. `vm add --host h1 --interface tap0 --tags 7` or `vm set-tags` then declares that VM on h2. The forger has tag 7, and the real guest is refused.

**Cause:** A shared address goes to its last sender, and a declaration keeps the entry's present host. `check_declared_port` compares only the interface name, and `vm set-tags` names no port.

**Fix:** `vm add` and `apply` refuse a chosen address that another host than the named one has. An entry records that a guest has taken it from a running one, and `vm set-tags` and `vm set` then refuse it.

**Test:** `tests/regression/cloud/forged-frame-takes-declared-tags.py`.
