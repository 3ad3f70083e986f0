# A renamed or re-added VM restarts at epoch 0, and a lagging host then never grants its routes

Status: fixed. Severity 1. Found by an independent model tester of tenants' features.

**Observed.** A VM that had moved once was renamed while its host had no controller. Every frame between it and the next VM to
move was lost.

**Cause.** The inventory found the earlier entry by name, so the same VNI and MAC got epoch 0. Grants need equal epochs, and
neither host could adopt the other's.

**Fix.** Every added VM gets its revision as its epoch. `apply` finds the earlier entry by VNI and MAC, so a renamed VM keeps its
epoch and its move. A new name together with a new host is still a removal and an addition.

**Cost.** A few bytes for each VM in etcd and in the tables.

**Tests.** `tests/regression/tenants/epoch-reset-blocks-routes.py`, and `MoveEditTest.TheEpochOfAnAddressNeverFalls` and
`ARenamedVmKeepsItsEpochAndItsMove`.
