# Tos rule ignored by classifier

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The devices have `tos 0x10`, and an `ip rule` routes that value. After an unforced `take-over`, the classifier uses the main table, and the pair is cut off: 1 or 2 of 100 arrive.

**Likely cause:** The route query has no TOS (src/bridge/fast_path/routes.cc:35). Confirmed by the control.

**Test:** `tests/regression/fast_path/tos-rule-ignored-by-classifier.py`.
