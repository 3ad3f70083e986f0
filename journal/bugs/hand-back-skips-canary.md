# After the only canary is handed back, its bake goes on and the next wave starts

Status: fixed. Severity 3. Found by an independent model tester of the fix of hand-back-refused-in-rollout, which exposed it.

**Cause:** a wave counts an unmanaged or removed host as confirmed.

**Fix:** an edit that takes the last managed host out of the current wave pauses the rollout.

**Cost:** none.

**Test:** `tests/regression/operator/hand-back-skips-canary.py`, and `tests/control/test_waves.py`.
