# K8: a live move reorders the VM's frames to an unmanaged host

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** A VM migrates with 20 ms of downtime while it sends to an unmanaged host with `nolearning`. The old host's path takes 80 ms.

**Observed:** 23 to 24 arrive after a later one, in 2 of 2 runs.

**Cause (from the documents and journal, not traced anew):** An unmanaged host answers no marker, so the new host sends without a drain (docs/moves.md, Limits).

**Test:** `tests/regression/adoption/k8-unmanaged-receiver-move-reorder.py`, an expected failure.
