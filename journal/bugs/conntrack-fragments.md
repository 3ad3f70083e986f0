# With br_netfilter and conntrack, IPv6 fragments are lost, repeated and bypass tag rules

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** plain use, no fault. The adopted host has `br_netfilter` (`bridge-nf-call-ip6tables=1`, the module's default,
and required by iptables-based `nwfilter` and security groups) and any rule that uses conntrack. The script has only
`ct state established accept` in the host's own input chain. A guest on a TAP port sends an IPv6 datagram above its MTU.

**Cause:** conntrack reassembles the datagram on the bridge, and `br_nf_dev_queue_xmit` fragments it again. The slow path of
`ip6_fragment` allocates new buffers, and `ip6_copy_metadata`, unlike IPv4's, does not copy `skb_iif` (from memory of the kernel's
source; the observations agree). So `skb->ingress_ifindex` is 0 on egress, and `origin` is null (src/bridge/steering.bpf.cc:516).
`send_to_tunnel` drops the fragment (line 393). `send_to_guest` skips the `tc_index` test (line 457), takes the fragment for one of
"the host's own frames" (line 461), and passes it to every port.

**Test:** `tests/regression/adoption/conntrack-fragments.py`, an expected failure.
