# Behind a VXLAN device with `dev`, oversize IPv4 without DF is not fragmented

Status: open. Severity 2. The rest of [known-k10-dev-oversize](known-k10-dev-oversize.md), reproduced by a model that reviewed the documented limits.

**Trigger:** The guest's MTU exceeds that of the VXLAN device, which is at most the uplink's less 50. Kernel VXLAN's bridge drops such a packet too.

**Observed:** 0 of 3 pings of 8,028 bytes are answered. The host counts 3 too-big signals, which are events: the guest gets no ICMP. With
`bridge-nf-call-iptables`, Linux fragments the packets and all arrive, and the 3 signals are false.

**Cause:** `overlayd` has only a copy that has not passed the bridge's filters, so it must not forward it.

**Considered:** `overlayd` could return the fragments to the guest port's ingress. The guest's next frame would overtake them, and they would repeat those of `br_netfilter`.

**Failed attempt:** The classifier cut the packet at the guest's port and returned the fragments to that ingress. The test passed. But with checksum offload, the default, 0 of 100 large UDP datagrams
arrived, now without a signal; probably each fragment keeps the unfinished checksum. Without offload all arrived, but receive packet steering caused 56 inversions among 200 datagrams.

**Test:** `tests/regression/adoption/dev-oversize-fragmentable.py`, an expected failure.
