# During a rollout, `hand-back` is refused, even for a host at `legacy` whose `overlayd` is dead

Status: open. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** a rollout is running (the runbook bakes each wave for 24 h). `overlayd` dies on a host whose wave has not started, and the operator runs `hand-back --force`.

**Cause:** `return_to_legacy` (src/adopt/commands.cc) always sends `set_stage`, which `require_no_waves` refuses.

**Test:** `tests/regression/operator/hand-back-refused-in-rollout.py`, an expected failure.
