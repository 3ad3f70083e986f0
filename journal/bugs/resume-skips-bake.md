# After a failed gate and `rollout resume`, the next wave starts without a healthy bake time

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** a gate fails late in a wave's bake time (a fallback at 16 s of 20 s). The operator fixes the cause and resumes.

**Observed:** it starts after 5.6 to 6.0 s. With `--bake 24h` and a failure in the last hour, the fix gets under an hour.

**Cause:** a failed gate did not reset the wave's bake time.

**Fix:** it does now. An operator's `pause` keeps the time.

**Wrong guesses and remaining gaps:** bake time still runs during the 10 s before a lost host fails its gate.
The reset discards it if the gate then fails in the same wave.

**Cost:** none.

**Test:** `tests/regression/control/resume-skips-bake.py`.
