# One tenant's backlog for a dead host makes other tenants lose a partition's frames

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**How it showed:** a VM sent 22 Mbit/s to a dead host. Another network's flow to a live host then lost 201 of 600 frames in a partition of 1 s, with no drop counter.

**Cause:** lanes did not pause once half of the worker's hold pool was in use, whichever peer had filled it. The first frame after the outage overtook the lost ones.

**Fix and cost:** those of [half-full-hold-pool-loses-outage](half-full-hold-pool-loses-outage.md) and [K27](k27-brief-outage-loss.md), commit a1b3315.

**Test:** `tests/regression/record/dead-bystander-loses-outage.py`. It needs 2,000 frames/s from a Python sender, so it is Extended.
