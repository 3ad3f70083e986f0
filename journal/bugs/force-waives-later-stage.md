# A withdrawn `rollback --force` still waives the path check of a later `stage` command

Status: fixed. Severity 1. The rest of [this bug](force-outlives-rollback.md), found by an independent model tester of its fix.

**Observed:** `rollback legacy --force` waited for a dead host, and `stage switched --all` withdrew it. A later `stage expanded --all` skipped the check, and 0 of 50 frames arrived.

**Cause:** the waiver lasted while any host was above its target. The first fix bounded only its stages.

**Fix:** a `stage` or `rollout start` with a target above that of the forced rollback ends the waiver.

**Cost:** such a command for some hosts ends it for all. The others then wait for their check, or for a repeated `rollback --force`.

**Tests:** `tests/regression/control/force-waives-later-stage.py`, and `tests/control/test_stages.py`.
