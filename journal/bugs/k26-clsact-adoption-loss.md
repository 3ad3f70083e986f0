# K26: `take-over --clsact` and its `hand-back` lose frames

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Six cycles of both commands under up to 10,000 frames/s in each direction.

**Observed:** 0 to 100 inbound and 9 to 21 outbound frames are lost, in 3 of 3 runs.

**Cause:** Linux deactivates a device while it adds a `clsact` qdisc, and drops what is sent to it meanwhile. The qdisc stays, so only a device's first
attachment loses frames: with the qdiscs added before the traffic, 3 of 3 runs of the script lost none.

**Attempt, not kept:** a prototype in `attach_program` ran `ip`, `tc` and `nft` to hold a device's frames while its qdisc was added. An nftables egress rule forwarded them to
an `ifb` device whose `tbf` qdisc was nearly stopped, and fixed sleeps ordered the release. In single cycles on a loaded machine, 15 of 16 runs lost nothing and one lost 46 frames,
for an unknown reason. None reordered a frame. Without it, 4 of 4 runs lost 10 to 137.

**What a fix still needs:** a release that waits for the queue instead of sleeping, a queue that leaks nothing (`tbf` does, and `sch_plug` is optional), and recovery from a
crash during the hold. `overlayd` attaches too, and the prototype blocked it for over 120 ms per device. The hook exists from Linux 5.16; on 5.14 and 5.15, the
frames would have to be held at the ingress of every other device.

**Test:** `tests/regression/adoption/k26-clsact-adoption-loss.py`, an expected failure.
