# Hand back during wave leaves hosts adopted

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** With no fault, `rollback --hand-back` runs while a later wave's take-overs are in progress. It exits 0, as does a repeat, and `status` shows every host as unmanaged, but `overlayd` has the traffic of that wave's hosts. Stopping `overlayd` would cut off their VMs, as in the next row.

**Likely cause:** The canary's own hand-back sets a stage, which erases the aborted plan with its list of due hosts: src/controller/operator_commands.cc:533. The other hosts then may not mark themselves as managed (src/controller/adoption/host_access.cc:30), and no later wave selects them (fleet_service.cc:236). Confirmed.

**Test:** `tests/regression/operator/hand-back-during-wave-leaves-hosts-adopted.py`.
