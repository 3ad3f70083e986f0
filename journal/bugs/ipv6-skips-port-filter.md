# Ipv6 skips port filter

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest's port has a tc egress filter. All 200 IPv6 datagrams pass a filter that drops `protocol ipv6`, and all 200 are dropped by one for `protocol ip`.

**Likely cause:** `decapsulate_packet` shrinks the packet without `BPF_F_ADJ_ROOM_DECAP_L3_IPV6`, so `skb->protocol` stays IPv4 (src/bridge/fast_path/receive_packet.h:179). Confirmed by the two filters.

**Test:** `tests/regression/fast_path/ipv6-skips-port-filter.py`.
