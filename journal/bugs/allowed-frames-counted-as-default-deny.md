# Allowed frames counted as default deny

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** After `--default deny`, `rule list` shows the frames that `default allow` delivered in the row `default deny`.

**Cause:** The default had one ID for both actions.

**Fix:** It is counted under an ID for each action, and reported under that of its present one.

**Test:** `tests/regression/rules/allowed-frames-counted-as-default-deny.py`.
