# K14: a flood that overflows a worker's uplink costs another tenant frames

Status: open. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** Guests on four hosts flood a VM on h2 (one worker) with 1,400-byte frames for 5 s. Another tenant sends 500 frames/s from h1 to h2.

**Observed:** It loses 197 and 526 of about 2,515 frames, with a median delay of 55 to 72 ms, in 2 of 2 runs. `drop_receive_socket` was 202,179 in the first.

**Cause (from the documents and journal, not traced anew):** All tenants share the worker's receive socket (docs/fairness.md, Limits).

**Test:** `tests/regression/stress/k14-uplink-overflow-drops-other-tenant.py`, an expected failure.
