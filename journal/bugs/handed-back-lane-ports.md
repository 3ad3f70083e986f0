# After a hand-back, managed peers drop the flows that the kernel sends from the lanes' ports

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**Observed:** With `ip_local_port_range = 1024 65535`, 26 of 10,000 flows were lost for good.

**Causes:** The fences of the host's overlayd stayed in its peers, and a kernel sends no marker that lifts them (also in 0.3.0). Since
f745e51 the peers also went on requiring aliases on those ports.

**Fix:** Fences expire if the sender is unmanaged, as they did if the receiver is. Aliases are not required of a peer that the tables or
its own lease requests call unmanaged.

**Limit:** A fence that is set just before the hand-back still discards those flows until it expires, within about 4 s, because a
receiver cannot tell them from overlayd's late frames.

**Tests:** `tests/regression/adoption/handed-back-lane-ports.py`. It does not meet a fence in every run, so
`FenceExpiry.TheKernelOfAHandedBackSenderMayUseTheFencedPorts` shows the first cause too.
