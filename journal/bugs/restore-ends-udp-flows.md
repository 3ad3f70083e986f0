# Restore ends udp flows

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** The `apply` that completes a documented restore of etcd empties every VM's connection table. A UDP stream's replies are denied until its opener sends again, which for a one-way stream is never.

**Likely cause:** A recovery gives every VM the ID 0 (`src/inventory/edit.cc:469`), and `PolicyStore` takes a changed ID for another guest (`src/daemon/policy/policy_store.cc:106`).

**Test:** `tests/regression/rules/restore-ends-udp-flows.py`.
