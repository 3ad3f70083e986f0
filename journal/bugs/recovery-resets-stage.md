# Recovery without a backup drops `contracted` hosts to `legacy` and pulls the fleet down

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** a fleet has grown since its last stage change, by more hosts than the stage changes used epochs. In the
script 2 hosts reach `contracted` and 10 are added; 6 were not enough. Then: an empty etcd, and `apply` of the
current export. The fleet is not finalized.

**Observed:** the 2 older hosts go from `contracted` to `legacy` in one step, with target `legacy`. The other 10
are lowered to `switched`. With UDP 4789 closed toward one host, 0 of 50 frames arrive (50 before). `status` prints
"Every managed host has confirmed its target." while 10 hosts with target `contracted` are at `switched`, and names
no blocker.

**Cause:** in an empty store, `Rollout::add_host` (src/protocol/rollout.cc:172) numbers the hosts 1 to N in file
order. For a host whose saved epoch is below its index, `is_ahead_of_store` (line 123) is false, so it gets the new
store's `legacy`. Epochs of two unrelated histories are compared.

**Test:** `tests/regression/control/recovery-resets-stage.py`, an expected failure.
