# K26: `take-over --clsact` and its `hand-back` lose frames

Status: fixed. Kernels before 5.16 are refused. Severity 2. Found by an independent model tester of adoption.

**How it showed:** in six cycles of both commands under up to 10,000 frames/s in each direction, 0 to 100 inbound and 9 to 21 outbound frames were lost, in 3 of 3 runs.

**Cause:** Linux deactivates a device while it adds a `clsact` qdisc, and drops what is queued on it or sent to it meanwhile. The qdisc stays, so only a device's first attachment lost frames.

**Failed attempt:** a prototype forwarded a device's frames to an `ifb` device whose `tbf` qdisc was nearly stopped, and fixed sleeps ordered the release. 1 of 16 runs lost 46 frames.

**Fix:** `take-over` adds the qdiscs before any program is attached, one device at a time. An nftables egress rule forwards the device's packets to the segmenter, whose classifier puts them behind the gate
of the owner change. The command waits for the device's own qdisc to empty, adds the new one, and releases the packets. The gate opens atomically, so the order is kept. The rule's table belongs to
the command's socket, so a crash removes it, and `overlayd` then releases the packets.

**Cost:** each device's packets wait once, for as long as the qdisc takes and a shaper needs for its backlog. They lose their `skb->mark`. A backlog of over 2 s is still dropped, with a warning.

**Since 0.5.0:** `overlayd` holds the packets and owns the table. The command refuses a kernel without the egress hook, and a backlog of over 2 s, instead of warning. No test runs such a kernel.
A device that appears later gets its qdisc from `overlayd`, without a hold.

**Tests:** `ClsactQdiscTest`, which also passed on Debian 12's Linux 6.1, and `tests/regression/adoption/k26-clsact-adoption-loss.py`.
