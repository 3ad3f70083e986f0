# A fragment loses part of its traffic class on an adopted host

Status: fixed. Found by an independent test of the fragment masks.

**Trigger:** `br_netfilter` is on, and a `bridge` prerouting chain sets `meta priority`. The fragments of classes 8:1, 20:1, 30:1, 99:1, 180:1, 1000:1 and 8001:1
leave the bridge with another class. 1:10, 10:1 and 100:1 are kept, and so is every class under kernel VXLAN. A shaper then uses its default class, and a rule that requires the class drops them.

**Cause:** The flag that marks a masked fragment overwrites the bits `b0a8:0` of the priority, and is cleared to zero. They are the bits that the classifier's `4f57:0` leaves free.

**Rejected:** A flag in `b000:0` would keep every class below 1000:0. But a packet whose own class looks like the flag has its addresses changed, and that would grow from 1,024 handles to 8,192.
No encoding in the priority keeps every class.

**Fix:** The flag is the packet type `PACKET_OTHERHOST`, which no packet has in an IP prerouting chain. Unlike a class or a mark, the original type can be computed again, from the destination MAC address.
The forward chain's flag stays in the priority, because it is set only where its bits are free.

**Test:** `tests/regression/adoption/conntrack-changes-fragment-class.py`.
