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

**In 0.5.0:** the script failed once under load: wave 2 began 7.8 s after the filter was lifted. No log was kept, so the cause is from reading.
The first guess was 16 s of bake time that had survived, since 7.8 s is the usual 4 s until `resume` and the missing 4 s. But no path pauses for a gate without the reset.
The other reading is that wave 2 had begun before the pause. A failure reaches the gates through a lease, a report and a relay, and the wave ended without waiting for those,
so the last seconds of a bake were never observed. The last step now waits 5 s more, at most a quarter of the bake time.
`test_failure_that_is_reported_after_the_bake_time_stops_the_next_wave` delays a report in this way.
