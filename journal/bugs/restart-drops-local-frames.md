# Restart drops local frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** With any denial by protocol, or a stateful `default deny`, each start of `overlayd` on an adopted host denies allowed frames between its own guests, for about 3 to 60 ms.

**Cause:** The withdrawal of [restart-passes-denied-frames](restart-passes-denied-frames.md). Without rules, `denied_sources` denies every frame of a pair with any denial.

**Fix:** The inherited rules stay until their replacement is published.

**Test:** `tests/regression/rules/restart-drops-local-frames.py`.
