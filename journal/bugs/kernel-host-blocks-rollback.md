# A host that returns as kernel VXLAN above `switched` stays cut off, and no rollback or `unmanage` reconnects it

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** at `committed` or `contracted`, before `finalize`, an adopted host reboots without `overlayd` and passes `overlayd gate`, as `overlay-gate.service` is meant for.
The operator runs `rollback switched --force` and `host unmanage NAME --force`.

**Observed:** `host unmanage --force` exits 3, "cannot be unmanaged while any host may be above stage switched", where the only such host is this one. All 176 to 187 frames to it are lost,
3 of 3 runs. At `contracted` (one run) the rest of the fleet also stays at `committed`. What remains is `evict`, which deletes the host's VMs from the inventory.
**Control** (at `switched`): both commands succeed and 0 frames are lost, 2 of 2.

**Cause:** the absent host's `highest` never falls, and `check_unmanaged_is_allowed` (src/protocol/rollout.cc) counts it although `--force` states that no `overlayd` runs there.

**Fix:** `host unmanage --force` of an absent host discards that host's range of stages. It is permitted once no other host is above `switched`
or has a target above it, so it also ends a rollback that the host blocks, with any number of such hosts.

**Cost:** none.

**Test:** `tests/regression/operator/kernel-host-blocks-rollback.py`, and `tests/control/test_waves.py`.
