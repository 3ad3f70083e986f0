# After a recovery, an outdated host revives a finished move

Status: fixed. Severity 2. Found while fixing [this bug](rebuild-cuts-off-unreported-move.md), whose file has the details.

**Test:** `tests/regression/control/rebuild-revives-finished-move.py`.
