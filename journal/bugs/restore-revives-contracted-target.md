# Restore revives contracted target

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The snapshot is of `contracted`. The fleet is then handed back, and `overlayd` is stopped. After a restore with a current export, every target is `contracted` again, although `status` said that stages are read back. A `rollout start` to `switched` takes the fleet to `contracted` with no wave, bake time or gate.

**Cause:** Without a managed host, `derive_fleet_target` kept the snapshot's target and gave it to all hosts.

**Fix:** In a recovery an unmanaged host's target is its stage, `legacy`, and the fleet's target is the lowest of all.

**Test:** `tests/regression/operator/restore-revives-contracted-target.py`.
