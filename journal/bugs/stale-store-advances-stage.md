# After a restore, a rollout advances by itself on the stale host list and cuts off an unmanaged host

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** the backup is saved while `rollout start --to committed` (or `contracted`) bakes at `switched`. An
unmanaged host with a VM is added later, and correctly holds the fleet at `switched`. etcd is restored.

**Observed:** the bake time ends and the hosts go to `committed`. 0 of 50 frames reach the unmanaged host (50 before).
`apply` of the current export then exits 3 ("cannot be unmanaged while any host may be above stage switched").

**Cause:** there are two separate restore flags. Only an assignment that is ahead of the store stops the waves and
sets `needs_readback` (`join_rollout`, src/controller/host_sessions.cc:44). If no stage has changed since the backup,
only `lost_revision` is set, and neither `WaveDriver::decide` (src/controller/waves.cc:221) nor `Rollout::advance`
(src/protocol/rollout.cc:340) reads it.

**Test:** `tests/regression/control/stale-store-advances-stage.py`, an expected failure.
