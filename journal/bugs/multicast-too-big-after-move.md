# Full-size multicast frames are refused during and after any VM's move

Status: fixed. Severity 2. Found by an independent model tester of tenants' features.

**Observed.** 1,514-byte frames for a group that the IP destination does not imply were refused as too big until the move had
settled.

**Cause.** Their directed copies carried the group address in a trailer of 6 bytes.

**Fix.** On the wire, the copy now keeps the group as its destination, and both addresses are masked with a hash of the receiver's
MAC. The receiver tries its local VMs. Such copies are fragmented like any frame, their signals count no trailer that is not sent,
and a transfer and a handover accept the largest ones.

The trailer remains toward release 0.3.0, and for a gateway's frames from another address than its own, which the receiver could
not verify. Those still get a too-big signal, now with an MTU that fits.

**Cost.** One table lookup for each local VM of the network, for each such copy.

**Tests.** `tests/regression/tenants/multicast-too-big-after-move.py`, and `MoveTest.ADirectedCopy*`.
