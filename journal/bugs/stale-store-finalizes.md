# `finalize` succeeds on a host list that is known to be stale, and cuts off a host for good

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** h3 is added to a contracted fleet after the backup. UDP 6081 is closed toward it, so its pairs use VXLAN.
etcd is restored, and the operator runs `finalize` while `status` still asks for the current inventory.

**Observed:** exit status 0 with no warning. 0 of 50 frames reach h3 (50 before), and no rollback is possible.

**Cause:** `CommandHandler::dispatch` (src/controller/operator_commands.cc:119) calls `require_readback`, which tests
only `needs_readback`. `lost_revision` is tested for inventory edits alone. The path check ignores a silent peer whose
address the store lacks (`names_by_address_` in src/controller/path_check.cc:176).

**Test:** `tests/regression/control/stale-store-finalizes.py`, an expected failure.
