# The bypass skipped a set that a rule fills

Found at fb0903a8 by an independent model tester of failures that other projects have reported. 100 of 100 frames of a quarantined guest passed the rule that drops the members of a set.

**Cause:** A set without the flag `dynamic` was taken for static, but Linux does not require that flag and announces no addition by a rule.

**Fix:** The elements of a set count as known only if no rule changes it, and all its flags and the attributes of its elements are understood.

**Test:** `tests/regression/public_reports/packet-path-set-update-bypassed.py`.
