# K26: `take-over --clsact` and its `hand-back` lose frames

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Six cycles of both commands under up to 10,000 frames/s in each direction.

**Observed:** 0 to 100 inbound and 9 to 21 outbound frames are lost, in 3 of 3 runs.

**Cause:** Linux deactivates a device while it adds a `clsact` qdisc, and drops what is sent to it meanwhile. The qdisc stays, so only a device's first
attachment loses frames: with the qdiscs added before the traffic, 3 of 3 runs of the script lost none.

**Not tried:** Hold each device's frames while its qdisc is added. That needs a hook before the qdisc, which only nftables' egress hook of Linux 5.16 is, and
a release in order like that of `PortQueues`. On 5.14 and 5.15, the frames would have to be held at the ingress of every other device.

**Test:** `tests/regression/adoption/k26-clsact-adoption-loss.py`, an expected failure.
