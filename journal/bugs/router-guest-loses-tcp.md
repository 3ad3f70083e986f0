# Router guest loses tcp

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A router namespace behind a veth pair, on a veth underlay with offloads, forwards small TCP segments from an adopted host to an unmanaged one. They are dropped uncounted: 0 or 1 of 3 requests answered. Toward a managed host, each request costs a fence and 140 to 500 ms. Linux 7.3 does not show it.

**Cause:** A packet that the classifier decapsulated at the uplink kept `skb->encapsulation`. When a router sent it back, the classifier did not test that bit in TCP, admitted the packet, failed to encapsulate it, and dropped it.

**Fix:** The bit is cleared with `BPF_F_ADJ_ROOM_DECAP_L4_UDP`. On a kernel without that flag, a packet with the bit goes through the VXLAN device, which is slower. Only veth pairs and some NICs set it. `send_on_route` also tests every packet before its admission, and punts one that Linux would refuse.

**Test:** `tests/regression/fast_path/router-guest-loses-tcp.py`.
