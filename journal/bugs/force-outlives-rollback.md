# `rollback --force` also waives the path check of a later `stage` command

Status: fixed. Severity 1. Found by an independent model tester of the controller.

**Observed:** `rollback switched --force` waited for a dead host. A later `stage expanded --all` took a pair whose VXLAN port was closed to `expanded`, and 0 of 50 frames arrived.

**Cause:** the waiver was one flag, which lasted while any host was above its target, whichever command had set that target.

**Fix:** the store keeps the stage of the forced rollback, and only steps down to that stage skip the check.

**Cost:** one field in the log.

**Tests:** `tests/regression/control/force-outlives-rollback.py`, and `tests/control/rollout_test.cc`.
