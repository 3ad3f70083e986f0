# Status hides refusal cause

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** On an adopted host, `status` shows a refused port only as "matches no adopted VM". The cause is only in the agent's log.

**Likely cause:** Confirmed: src/controller/status.cc:126 shows the agent's error only if `overlayd` has none.

**Test:** `tests/regression/cloud/status-hides-refusal-cause.py`.
