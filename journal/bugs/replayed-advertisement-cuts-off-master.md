# A VRRP backup that takes over right after its migration is unreachable from its new host's guests

Status: fixed. Severity 2. Found by an independent model tester of the kernel connectors.

**How it showed:** 3 s after the move, a guest of the new host reached neither the new master nor the former one.

**Cause:** An advertisement from the downtime followed the guest, and crossed the new bridge after the guest's own announcement.

**Fix:** Until the moved guest's frames stay in the bridge again, a frame for it from an address that the bridge has learned on its port crosses with a masked source.
A real failover still moves the entry by its owner change frame. The fix of [late-advertisement-cuts-off-master](late-advertisement-cuts-off-master.md) covers a later frame.

**Test:** `tests/regression/adoption/replayed-advertisement-cuts-off-master.py`.
