# Last rule removal drops local frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** Removing a network's last rule denies frames between two guests of one bridge for up to 10 ms, although they are allowed before and after.

**Cause:** The rules left the classifier before the ports' `denied_sources` were cleared.

**Fix:** The store that removes the rules writes a [tombstone](../rule-history.md) that allows every frame.

**Test:** `tests/regression/rules/last-rule-removal-drops-local-frames.py`.
