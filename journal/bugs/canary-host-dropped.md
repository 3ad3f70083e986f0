# `--canary-hosts` with an unmanaged host starts the rollout without a canary

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** `rollout start --by-rack --canary-hosts NAME`, where NAME is in the inventory but not adopted yet.

**Observed:** exit 0, and the first wave at once switches a whole rack: 4 of 4 hosts, 3 of 3 runs. **Control** (a managed host): 1 host, 2 of 2.

**Cause:** `validate_options` (src/controller/rollout/waves.cc) only looks the name up, and `plan_waves` removes the empty wave.

**Fix:** A rollout or plan that names an unmanaged canary is refused. A named host that is already switched is still left out, because it carries the new format already.

**Cost:** None.

**Tests:** `tests/regression/operator/canary-host-dropped.py`.
