# After a restore, a rollout advances by itself on the stale host list and cuts off an unmanaged host

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** the backup is saved while `rollout start --to committed` (or `contracted`) bakes at `switched`. An
unmanaged host with a VM is added later, and correctly holds the fleet at `switched`. etcd is restored.

**Observed:** the bake time ends and the hosts go to `committed`. 0 of 50 frames reach the unmanaged host (50 before).
`apply` of the current export then exits 3 ("cannot be unmanaged while any host may be above stage switched").

**Cause:** a lost table revision and a lost assignment set separate flags, and only the second stopped the
rollout.

**Fix:** either one aborts the waves and starts the readback of every host. No host takes a step while the
inventory is stale. A step that the restored store issued before the detection is withdrawn at the host's
readback.

**Cost:** after any restore, an absent host blocks stage commands until it rejoins or is evicted.

**Test:** `tests/regression/control/stale-store-advances-stage.py`, and `tests/control/test_restore.py`.
