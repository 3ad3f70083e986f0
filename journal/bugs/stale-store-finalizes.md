# `finalize` succeeds on a host list that is known to be stale, and cuts off a host for good

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** h3 is added to a contracted fleet after the backup. UDP 6081 is closed toward it, so its pairs use VXLAN.
etcd is restored, and the operator runs `finalize` while `status` still asks for the current inventory.

**Observed:** exit status 0 with no warning. 0 of 50 frames reach h3 (50 before), and no rollback is possible.

**Cause:** stage commands waited for the readback, but not for the current inventory.

**Fix:** `stage`, `rollback`, `finalize`, `rollout start` and `rollout resume` are refused while the inventory
is stale.

**Wrong guesses and remaining gaps:** the report would allow a rollback. Its barriers are as unsound on an
incomplete host list as those of a step up.

**Cost:** a rollback after a restore needs the `apply` first.

**Test:** `tests/regression/control/stale-store-finalizes.py`, and `tests/control/test_restore.py`.
