# A chosen address overrides a declared one

Fixed, severity 1. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A TAP guest changes its address. After `vm remove` and `vm add` with the new address and the port's name, the old address returns as a reported VM, and the guest has no network. `status` shows no error.

**Cause:** The chosen mark lasts until the TAP device is closed, and the agent's `collect_evidence` discards every other source address.

**Fix:** A guest is held to its chosen address only while that has a VM on its host, and leaves a reported VM for an entry that names its port.

**Test:** `tests/regression/cloud/chosen-mark-overrides-declared-address.py`.
