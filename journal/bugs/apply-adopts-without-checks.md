# Apply adopts without checks

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A hand-written file gives joined hosts a rack, and omits `managed = false` as the example of docs/inventory.md does. All hosts adopt themselves at once, without a wave, a check or a warning. A routed bridge that `rollout plan` had refused is cut off. Only journal/bugs/adopted-vm-without-classifier.md mentions this cost.

**Cause:** An omitted `managed` meant true, and a managed host with an adopted VM adopts itself, as it must after losing its disk.

**Fix:** `keep_owners` leaves such a host unmanaged, with a warning. An explicit `managed = true`, `managed = false` for an adopted host, and `host manage` and `host unmanage` are refused likewise. See [owners.md](../owners.md).

**Test:** `tests/regression/operator/apply-adopts-without-checks.py`.
