# Ipv6 skips port filter

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest's port has a tc egress filter. All 200 IPv6 datagrams pass a filter that drops `protocol ipv6`, and all 200 are dropped by one for `protocol ip`.

**Cause:** A packet that the classifier decapsulated at the uplink kept the outer `skb->protocol`, IPv4.

**Fix:** `decapsulate_packet` changes it with `bpf_skb_change_proto`, which Linux 6.1 has too, before it removes the outer headers.

**Test:** `tests/regression/fast_path/ipv6-skips-port-filter.py`.
