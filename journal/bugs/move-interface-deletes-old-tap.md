# `vm move --interface` on an armed move deletes the running guest's device on the old host

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `vm move web h2 --wait` exits 4, because h2 has an unrelated device `tap0`. The operator does the natural
thing: `vm move web h2 --interface tap7 --wait`.

**Observed:** The command exits 0. h1 deletes `tap0` under the running guest and creates `tap7`. Every later frame is lost:
1,625 of 2,010 each way (3 of 3 runs). `status` shows no problem.

**Cause:** `move_vm` (src/inventory/edit.cc:255) overwrites `interface`, and `relocate_vm` returns at line 269-274 because
the destination is unchanged. `old_interface` is set only when the move is armed (line 290), and only if the names
differed then. While it is empty, `get_interface` gives the new name to both hosts.

**Test:** `tests/regression/tenants/move-interface-deletes-old-tap.py`, an expected failure.
