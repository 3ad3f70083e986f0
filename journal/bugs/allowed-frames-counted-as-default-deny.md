# Allowed frames counted as default deny

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** After `--default deny`, `rule list` shows the frames that `default allow` delivered in the row `default deny`.

**Likely cause:** The default has one ID for both actions (`src/policy/policy.cc:237`).

**Test:** `tests/regression/rules/allowed-frames-counted-as-default-deny.py`.
