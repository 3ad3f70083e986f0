# Recovery without a backup drops `contracted` hosts to `legacy` and pulls the fleet down

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** a fleet has grown since its last stage change, by more hosts than the stage changes used epochs. In the
script 2 hosts reach `contracted` and 10 are added; 6 were not enough. Then: an empty etcd, and `apply` of the
current export. The fleet is not finalized.

**Observed:** the 2 older hosts go from `contracted` to `legacy` in one step, with target `legacy`. The other 10
are lowered to `switched`. With UDP 4789 closed toward one host, 0 of 50 frames arrive (50 before). `status` prints
"Every managed host has confirmed its target." while 10 hosts with target `contracted` are at `switched`, and names
no blocker.

**Cause:** epochs of two unrelated histories were compared by value.

**Fix:** an assignment with an unknown history ID is read back whatever its epoch, and so is that of a host
that a recovery added. Epochs then continue at the next multiple of 1,000,000,000. A host with an empty disk
is moved next to the stages that were read back. `status` calls the fleet settled only if each managed host is
at its target.

**Cost:** epoch numbers are large after a recovery.

**Test:** `tests/regression/control/recovery-resets-stage.py`, and `tests/control/test_restore.py`.
