# `sync` removes the operator's sticky entry for a local VM's further address, and cuts the address off

Status: fixed. Severity 1. Found by an independent model tester of the fixes for adopted hosts.

**Trigger:** A guest port has `learning off flood off`, and a `static sticky` entry for each address of its guest, which is how a bridge pins addresses. The VM lists the second in `extra_macs`. Run `sync` (step 2).

**Expected:** The entry agrees with the inventory, so it stays. **Observed:** `sync` exits 0, and 0 of 20 frames reach the address. `sync --interval` would remove the entry each time the operator restores it.

**Cause:** `plan_network` (src/adopt/fdb_sync.cc) removes every sticky entry of a guest port for a listed address that it does not expect, and it expects none for a further address.

**Fix:** `sync` and `hand-back` keep an entry for an address of the port's own VM if the port has `learning off`, `flood off` or `locked on`.

**Test:** `tests/regression/adoption/sync-removes-operator-entry.py`.
