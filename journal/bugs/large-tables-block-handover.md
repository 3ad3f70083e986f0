# A host with very large tables and 8 workers cannot be handed over

Status: fixed. Severity 3. Found by an independent model tester of resource exhaustion.

**Trigger:** h1 has `workers = 8`, and shares a network with 249,000 VMs. `overlayd --handover` runs.

**Observed:** it retries for 12 s and exits 4, in 2 of 2 runs, and in 2 of 2 attempts with 200,000 VMs: "it was not ready to freeze within 2000 ms". Traffic is not harmed. The size at
which it begins depends on the CPU. Separately, the `vm add` that gave h1 such a network stopped its other tenants for 743 ms at 200,000 VMs, and for 22 ms at 14,000 with one worker.

**Cause:** the new process loads the tables into one engine after the other (`src/daemon/handover/handover_target.cc:96`), and `kPrepareTimeout` (`src/daemon/handover/handover_source.cc:23`) is 2 s whatever their size.

**Fix:** the new process loads its engines in parallel. The old one's timeout grows by 10 microseconds for each address and worker, which covers a machine with few CPUs.

**Still open:** a running host applies an update in one piece, so a `vm add` that brings it a very large network still stops its other tenants.

**Cost:** with such tables, a new process that hangs holds back the controller's messages for longer: 21 s at 249,000 VMs and 8 workers.

**Test:** `tests/regression/stress/large-tables-block-handover.py`, which is Extended. CI has no test of it.
