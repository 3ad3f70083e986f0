# An edit during a rollout lowers a VM's usable MTU without `--accept-mtu-reduction`

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger, with no fault:** `rollout start` passes without any reduction. While the canary bakes (24 h in the runbook), `vm set-tags` gives 15 tags to a VM whose
host's wave has not started.

**Observed:** exit 0. The wave starts by itself, the rollout completes, and every 1,500-byte packet of the VM is refused from then on (133 to 140 signals; 20 a second is below
the too-big gate). 3 of 3 runs. **Control** (the same edit after the host's wave): exit 3, 2 of 2.

**Cause:** `get_target_format` (src/controller/transport/mtu_check.cc) reads only the host's present target, not the active plan's, and `start_current_wave` (waves.cc) checks nothing.
This differs from control/mtu-guard-gaps: the edit lowers nothing in the present format.

**Fix:** while a rollout is running or paused, an edit is checked in the format of the rollout's target.

**Cost:** more edits need `--accept-mtu-reduction`.

**Test:** `tests/regression/operator/rollout-bypasses-mtu-guard.py`.
