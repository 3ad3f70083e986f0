# Recovery refuses eviction

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** Step 4 of the restore says to evict a dead host first if `apply` is refused for its VNIs. That eviction is refused too, and asks for the `apply`. Removing the host from the file is the remedy that the error names.

**Cause:** Every edit but `apply` was refused during a recovery, because a new revision would end it.

**Fix:** `evict` stores a mark beside the hosts' held tables, and the `apply` leaves out the marked hosts and their VMs.

**Test:** `tests/regression/operator/recovery-refuses-eviction.py`.
