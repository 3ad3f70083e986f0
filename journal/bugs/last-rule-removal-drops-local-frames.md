# Last rule removal drops local frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** Removing a network's last rule denies frames between two guests of one bridge for up to 10 ms, although they are allowed before and after.

**Likely cause:** The rules are withdrawn (`src/daemon/policy/policy_store.cc:284`) before the binder clears `denied_sources` (`src/bridge/port_binder.cc:508`).

**Test:** `tests/regression/rules/last-rule-removal-drops-local-frames.py`.
