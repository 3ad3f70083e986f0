# An evicted host's VM blocks another host's hand-back

Status: fixed. Severity 2. Found by an independent model tester of the fixes to the controller's commands.

**Trigger and effect:** `evict` keeps a tagged VM as a stopped VM of a host that lacks its network. That host's hand-back is refused.

**Cause:** The hand-back needed a VXLAN device for every local VM.

**Fix:** That of [stopped-vm-blocks-hand-back](stopped-vm-blocks-hand-back.md).

**Test:** `tests/regression/operator/evicted-vm-blocks-hand-back.py`.
