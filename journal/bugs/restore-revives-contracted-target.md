# Restore revives contracted target

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The snapshot is of `contracted`. The fleet is then handed back, and `overlayd` is stopped. After a restore with a current export, every target is `contracted` again, although `status` said that stages are read back. A `rollout start` to `switched` takes the fleet to `contracted` with no wave, bake time or gate.

**Likely cause:** Without a managed host, `derive_fleet_target` keeps the snapshot's target and gives it to all hosts: src/protocol/rollout.cc:184. Confirmed.

**Test:** `tests/regression/operator/restore-revives-contracted-target.py`.
