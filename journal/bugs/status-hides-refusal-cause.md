# Status hides refusal cause

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** On an adopted host, `status` shows a refused port only as "matches no adopted VM". The cause is only in the agent's log.

**Cause:** `status` showed the agent's error only if `overlayd` had none.

**Fix:** It shows both, the agent's first.

**Test:** `tests/regression/cloud/status-hides-refusal-cause.py`.
