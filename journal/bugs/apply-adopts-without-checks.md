# Apply adopts without checks

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A hand-written file gives joined hosts a rack, and omits `managed = false` as the example of docs/inventory.md does. All hosts adopt themselves at once, without a wave, a check or a warning. A routed bridge that `rollout plan` had refused is cut off. Only journal/bugs/adopted-vm-without-classifier.md mentions this cost.

**Likely cause:** src/inventory/inventory_file.cc:58, src/daemon/adopted/adopted_ports.cc:265. Confirmed.

**Test:** `tests/regression/operator/apply-adopts-without-checks.py`.
