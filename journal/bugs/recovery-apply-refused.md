# After a restore, `apply` refuses the current export, and every other edit is refused too

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** any of these between the backup and the restore:

**Observed:** it is refused, and the inventory stays stale. `host remove` and `evict` are refused in that
state, so the advice cannot be followed. What remains is an `apply` without that host, which also removes its
running VMs from every peer's tables until a second `apply`.

**Cause:** the recovery checked transitions from the backup's state, which the lost history had long left.

**Fix:** the file is validated alone, a changed address is a removal and an addition, and each host's record
is set from the file. Reading back `finalize` no longer makes unmanaged hosts managed.

**Wrong guesses and remaining gaps:** a file is still refused if the hosts' own assignments prove it outdated:
it lists a host as unmanaged whose `overlayd` is connected above `legacy`, or lists one that is not exempt
beside hosts above `switched`.

**Cost:** none.

**Test:** `tests/regression/control/recovery-apply-refused.py`, and `tests/control/test_restore.py`.
