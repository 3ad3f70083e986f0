# Restarted vm gets other tenants connections

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A reported VM with a UUID stops on an adopted host. Over 10 s later another tenant's VM starts there. The first VM then starts on another host, and receives the other tenant's connection table. Where the two use the same subnet, 20 of 20 denied datagrams reach it. No fault is needed.

**Cause:** The registry of tables had a weak pointer that shared the reference count of a whole chunk of blocks. It never expired, and led to the block's next owner.

**Fix:** Each table has a reference count of its own, and a block is freed only once that is 0. The registry also compares the table's owner at each lookup.

**Test:** `tests/regression/rules/restarted-vm-gets-other-tenants-connections.py`, and `AWeakPointerToATableExpiresBeforeItsBlockIsReused` in `tests/policy`.
