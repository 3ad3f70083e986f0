# `take-over` and `hand-back` reorder a flow if the uplink has receive packet steering

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** with `rps_cpus` on the uplink, 25 cycles of both commands caused 28 to 80 inversions in one flow.

**Cause:** the gate opened once every held packet had been written back. With receive packet steering, a written packet still
waits in another CPU's backlog, behind newer ones that then found the gate open.

**Fix:** the classifier counts the released packets that have not reached their device's ingress, in the gate's own word. The gate
opens only while that count is 0, and the release keeps it at or below 256, so that it cannot overflow a backlog.

**Cost:** if a released packet is lost on that way, the hold lasts 200 ms longer.

**A second cause:** the script later showed single inversions when other work shared its CPUs, 2 in 200 cycles. Both fell into a take-over, before its change of the owner.
They came from [new raw sockets](owner-change-reorders-outer-fragments.md). Without those, 200 cycles had none.

**Tests:** `tests/regression/adoption/owner-change-reorders-with-rps.py`, `GateStaysClosedWhileAReleasedPacketIsInABacklog`.
