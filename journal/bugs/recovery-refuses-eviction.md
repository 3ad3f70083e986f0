# Recovery refuses eviction

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** Step 4 of the restore says to evict a dead host first if `apply` is refused for its VNIs. That eviction is refused too, and asks for the `apply`. Removing the host from the file is the remedy that the error names.

**Likely cause:** src/controller/operator_commands.cc:365. Confirmed.

**Test:** `tests/regression/operator/recovery-refuses-eviction.py`.
