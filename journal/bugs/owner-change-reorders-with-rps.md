# `take-over` and `hand-back` reorder a flow if the uplink has receive packet steering

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** with `rps_cpus` on the uplink, 25 cycles of both commands caused 28 to 80 inversions in one flow.

**Cause:** the gate opened once every held packet had been written back. With receive packet steering, a written packet still
waits in another CPU's backlog, behind newer ones that then found the gate open.

**Fix:** the classifier counts the released packets that have not reached their device's ingress, in the gate's own word. The gate
opens only while that count is 0, and the release keeps it at or below 256, so that it cannot overflow a backlog.

**Cost:** if a released packet is lost on that way, the hold lasts 200 ms longer.

**Not traced:** since [the change peer by peer](../owner-change.md), the script has shown single inversions of adjacent frames when other work shared its CPUs, at least one of them during a take-over.
A take-over gives the kernel's own receive path 4 ms and has no barrier for it. In 0.4.0, the echo's reply passed the same backlog. One run of 0.4.0 had no inversion.

**Tests:** `tests/regression/adoption/owner-change-reorders-with-rps.py`, `GateStaysClosedWhileAReleasedPacketIsInABacklog`.
