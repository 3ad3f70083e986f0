# After a failed gate and `rollout resume`, the next wave starts without a healthy bake time

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** a gate fails late in a wave's bake time (a fallback at 16 s of 20 s). The operator fixes the cause and resumes.

**Observed:** it starts after 5.6 to 6.0 s. With `--bake 24h` and a failure in the last hour, the fix gets under an hour.

**Cause:** neither `pause_waves` nor `resume_waves` (src/controller/waves.cc:180) resets `baked_ms`.

**Test:** `tests/regression/control/resume-skips-bake.py`, an expected failure.
