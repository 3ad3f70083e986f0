# Restore raises unmanaged targets

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A restore during the canary's bake time raises every unmanaged host's target to `switched`. `rollout abort` of the next rollout then exits 0 and leaves its hosts at `switched`. `--on-failure rollback` takes the same path.

**Likely cause:** src/protocol/rollout.cc:186. Confirmed.

**Test:** `tests/regression/operator/restore-raises-unmanaged-targets.py`.
