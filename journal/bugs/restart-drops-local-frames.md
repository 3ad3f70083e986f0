# Restart drops local frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** With any denial by protocol, or a stateful `default deny`, each start of `overlayd` on an adopted host denies allowed frames between its own guests, for about 3 to 60 ms.

**Likely cause:** The withdrawal of `restart-passes-denied-frames.py`. Without rules, `denied_sources` denies all frames of such a pair (`src/bridge/classifier/guest_port.h:294`).

**Test:** `tests/regression/rules/restart-drops-local-frames.py`.
