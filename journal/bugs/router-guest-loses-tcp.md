# Router guest loses tcp

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A router namespace behind a veth pair, on a veth underlay with offloads, forwards small TCP segments from an adopted host to an unmanaged one. They are dropped uncounted: 0 or 1 of 3 requests answered. Toward a managed host, each request costs a fence and 140 to 500 ms. Linux 7.3 does not show it.

**Likely cause:** The frame keeps `skb->encapsulation` after src/bridge/fast_path/receive_packet.h:179. `can_encapsulate` does not test TCP (src/bridge/fast_path/transmit_encapsulation.h:42), so the packet is dropped after its admission (src/bridge/fast_path/transmit.h:99). Read.

**Test:** `tests/regression/fast_path/router-guest-loses-tcp.py`.
