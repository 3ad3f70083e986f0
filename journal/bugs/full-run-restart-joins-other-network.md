# After a restart with a full runtime directory, a renamed VM's guest joined another network

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Cause:** Only the runtime record knew which process had used which socket name, and it is discarded when it cannot grow.

**Fix:** Each such entry is also the name of an empty file in `RUNTIME_DIRECTORY/guests`, which needs no free block. A starting process restores the missing entries.
The state directory was rejected, because a hung disk would then block the control thread.

**Cost:** The file follows a connection within 1 s, and needs a free inode. A process outside `overlayd`'s PID namespace is still admitted everywhere.

**Test:** `tests/regression/tenants/full-run-restart-joins-other-network.py`.
