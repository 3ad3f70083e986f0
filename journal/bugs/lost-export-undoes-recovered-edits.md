# Lost export undoes recovered edits

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** After a completed restore, `apply` accepts any export that is newer than the snapshot. It removes a later denial, for which it was refused before the restore.

**Cause:** Every lost revision counted as that of the recovery.

**Fix:** The record of the recovery has the revision of its file, or the highest lost one for a file without a revision. It counts as a later edit for every older export.

**Test:** `tests/regression/operator/lost-export-undoes-recovered-edits.py`.
