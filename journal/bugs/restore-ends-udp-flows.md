# Restore ends udp flows

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** The `apply` that completes a documented restore of etcd empties every VM's connection table. A UDP stream's replies are denied until its opener sends again, which for a one-way stream is never.

**Cause:** The recovery gives every VM the ID 0, which `PolicyStore` took for another guest.

**Fix:** A VM whose ID becomes 0 keeps its table, which is stored under the new ID for the next process.

**Test:** `tests/regression/rules/restore-ends-udp-flows.py`.
