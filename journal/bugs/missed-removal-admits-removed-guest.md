# A host that missed a VM's removal admits its guest to the next VM of that name

Status: fixed. Severity 1. The rest of [reused-name-admits-removed-guest](reused-name-admits-removed-guest.md), found by the developer of that fix.

**How it shows:** `vm remove` and `vm add`, with the same name and network and another `mac`, run while `overlayd` is down. The removed VM's guest is then
admitted to the new VM's port. By the code, the same holds if both changes reach a running host in one update, or if the host never identified that guest.

**Cause:** the host's tables before and after equal those of an edit of `mac`, because a VM has no identity but its name and address.

**Not tried:** the revision of each VM's creation, in the store, the tables and the guest's record entry.

**Test:** `tests/regression/devices/missed-removal-admits-removed-guest.py`.

**In 0.5.0:** a VM has an ID. See [vm-identity.md](../vm-identity.md).
