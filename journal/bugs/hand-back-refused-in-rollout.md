# During a rollout, `hand-back` is refused, even for a host at `legacy` whose `overlayd` is dead

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** a rollout is running (the runbook bakes each wave for 24 h). `overlayd` dies on a host whose wave has not started, and the operator runs `hand-back --force`.

**Cause:** `return_to_legacy` (src/adopt/commands.cc) always sends `set_stage`, which `require_no_waves` refuses.

**Fix:** the request carries `is_for_hand_back`, with which single hosts may return to `legacy` during a rollout. The host regains the target
of its wave when it becomes unmanaged, so a later take-over does not stall the wave. If a hand-back stops half way, repeating it or
`rollout resume` does the same.

**Cost:** one API field. A controller of 0.3.0 ignores it and refuses as before.

**Test:** `tests/regression/operator/hand-back-refused-in-rollout.py`, and `tests/control/test_waves.py`.
