# Restore raises unmanaged targets

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A restore during the canary's bake time raises every unmanaged host's target to `switched`. `rollout abort` of the next rollout then exits 0 and leaves its hosts at `switched`. `--on-failure rollback` takes the same path.

**Cause:** `derive_fleet_target` gave the unmanaged hosts the lowest target of the managed ones.

**Fix:** In a recovery an unmanaged host's target is its stage, `legacy`, and the fleet's target is the lowest of all.

**Test:** `tests/regression/operator/restore-raises-unmanaged-targets.py`.
