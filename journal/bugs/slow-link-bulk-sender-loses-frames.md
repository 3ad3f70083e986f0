# A full Ethernet link of up to 50 Mbit/s drops a bulk sender's frames

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Observed.** A guest that kept its ring full lost 3,113 to 9,768 of 25,000 frames on a lossless link of 20 Mbit/s.

**Cause.** A lease request waited over 110 ms in the link's ring, so the lanes paused, the uplink's queue ran empty, and the port was read at full speed into
the hold queues. A release step then also sent all those new frames at once, and they expired in the uplink's queue.

**Fix.** The uplink measures the full link's rate, and counts as saturated until a ring of 4,096 frames can be empty. Meanwhile a port with 256 held frames waits
if the newest is for a reachable peer. A release step ends when the uplink stalls.

**Rejected.** A fixed time after each congestion would stop a bulk sender on a fast link whenever one of its peers pauses.

**Cost.** On a slow, full link, a peer that dies can stop a port with 256 held frames for up to 3 s.

**Tests.** `tests/regression/stress/slow-link-bulk-sender-loses-frames.py`, `FullLink.*` and `EthernetTransmitter.*Saturated*`.
