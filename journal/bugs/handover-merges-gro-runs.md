# A handover delivers a run of tunnel packets as one frame

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A host with a veth uplink with GRO hands over while a kernel VXLAN host sends to it. In about every second handover, a guest gets a frame with the later tunnel packets appended, and those frames are lost without a counter.

**Cause:** only the socket filter knew that the link has GRO, and the new process's filter had not seen the packets that were already queued.

**Fix:** the process reads the devices' GRO setting when it starts. See [the framing of a merged message](../message-framing.md).

**Test:** `tests/regression/ports/handover-merges-gro-runs.py`.
