# After a snapshot restore, an `apply` without changes takes the withdrawn step

Status: fixed. Severity 2. Found by an independent model tester of the fix that recognizes a restored snapshot.

**Observed:** the snapshot lacks a rollback to `expanded`. After an `apply` that printed "no change to the inventory", a host went to `switched`.

**Cause:** every request without a new inventory revision counted as a rollout command, which releases the snapshot's targets.

**Fix:** the request's record says whether it was an edit (`is_edit`, a new field that older controllers ignore and do not write).

**Remaining, read but not run:** any stage or rollout command, also `rollout pause` or a `stage` for one host, releases the targets of all hosts.

**Test:** `tests/regression/control/unchanged-apply-takes-withdrawn-step.py`.
