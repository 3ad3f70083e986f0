# With br_netfilter and conntrack, IPv6 fragments are lost, repeated and bypass tag rules

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** With `br_netfilter` and any conntrack rule, 0 of 60 IPv6 fragments reached a remote guest, a remote multicast
arrived as up to 120 copies, and 60 of 60 passed a deny rule.

**Cause:** The fragments that Linux makes after reassembly have no `ingress_ifindex`, so the classifier took them for the host's
own frames. Besides, conntrack merges the copies of a multicast fragment that overlayd wrote for each guest.

**Fix:** A guest's ingress hook writes its slot into `tc_index`, which fragments inherit. An ingress qdisc overwrites that, so a
map also has the slot that last sent a fragment from each address. A fragment with no origin is dropped. overlayd writes one copy
of a multicast frame for all guests of a bridge ([broadcast-cost-quadratic](broadcast-cost-quadratic.md)). A new overlayd replaces
the attached programs atomically and keeps their maps, so a handover from a748316 installs the fix; none of 2,400 rounds of five
flows was lost in handovers both ways, with tcx and with clsact.

**Cost:** Copies that could not be shared still met in conntrack: see
[conntrack-move-drops-broadcast-fragments](conntrack-move-drops-broadcast-fragments.md).

**Test:** `tests/regression/adoption/conntrack-fragments.py`.
