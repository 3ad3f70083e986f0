# A re-added VM can never reach a VM that has moved away and back

Status: open. Severity 1. Found by an independent model tester of a whole cluster under load.

**Trigger.**

**Observed:** 0 of 2,000 frames in 20 s, with 4 of 4 hosts connected, `moving: 0` and `Verdict forwarded`. The bystander's return does not end it.
3 of 3 runs. Control (no partition of h2): 2,000 of 2,000.

**Cause** (from the code). The same defect as in `cold-move-back-blackhole.md`, by another path. h0 sees the removal, and
`MoveGrants::prune_grants` (`src/datapath/move_grants.cc:120`) erases the route's grant. h2 keeps its route open and never asks again. h0 refuses
lanes without an owner after a return (`move_grants.cc:85`), and does not tell the sender (`src/datapath/pipeline.cc:504`). `web` cannot settle
without that grant.

**Test:** `tests/regression/record/readded-sender-blackhole.py`, an expected failure.
