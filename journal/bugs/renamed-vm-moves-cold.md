# One `apply` that renames a VM and changes its host is a cold move

Status: `apply` reports it; the move stays cold because the file is ambiguous. Severity 2. From the leads of an independent model tester of the operator's tools.

**Observed:** The guest, which still ran on its old host, got 0 of 50 frames until it had migrated.

**Cause:** A VM keeps its placement only if it keeps its name or its host. Otherwise it counts as removed and added.

**Failed attempt:** f40da53 identified the VM by its VNI and MAC, and started a live move. An independent model tester then replaced a VM by another with its MAC on
another host, which is the same file. `apply` printed "removed 1 VM", but the old guest kept its network (50 of 50 frames). That is worse than the first bug and
differs from 0.3.0, so the change was undone.

**Fix:** `apply` and `--dry-run` print "gave another host, without a live move, 1 MAC (from VM A to VM B)". The manual says to rename in one `apply` and to move in the next.

**Test:** `tests/regression/control/renamed-vm-moves-cold.py` checks the message and that the removed guest gets no frame. With `--control` it checks the two steps.
