# Hand back during wave leaves hosts adopted

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** With no fault, `rollback --hand-back` runs while a later wave's take-overs are in progress. It exits 0, as does a repeat, and `status` shows every host as unmanaged, but `overlayd` has the traffic of that wave's hosts. Stopping `overlayd` would cut off their VMs, as in the next row.

**Cause:** The command selected hosts by the inventory and by the aborted plan, which the canary's own hand-back erased. A take-over that was then refused kept the traffic.

**Fix:** The agent reports its host as adopted from the start of a take-over, and the command selects by that report. A take-over that is refused at its last step returns the traffic to the kernel. See [owners.md](../owners.md).

**Test:** `tests/regression/operator/hand-back-during-wave-leaves-hosts-adopted.py`.
