# Lost export undoes recovered edits

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** After a completed restore, `apply` accepts any export that is newer than the snapshot. It removes a later denial, for which it was refused before the restore.

**Likely cause:** Every lost revision counts as the recovery's: src/controller/stale_export.cc:18. Read.

**Test:** `tests/regression/operator/lost-export-undoes-recovered-edits.py`.
