# Routed tcp dropped after direct receive

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A router in a network namespace, as Neutron's, forwards small TCP segments on an adopted host. They are dropped without a counter: each round trip takes 3.3 s, and one run timed out after 10 s. It also fails with `--adopt-server --geneve`. On Linux 7.3 the client must finish its own checksums (`tx off`); on Debian's 6.12 it fails with the defaults.

**Cause:** A packet that the classifier decapsulated at the uplink kept `skb->encapsulation`. When a router sent it back, the classifier did not test that bit in TCP, admitted the packet, failed to encapsulate it, and dropped it.

**Fix:** The bit is cleared with `BPF_F_ADJ_ROOM_DECAP_L4_UDP`. On a kernel without that flag, a packet with the bit goes through the VXLAN device, which is slower. Only veth pairs and some NICs set it. `send_on_route` also tests every packet before its admission, and punts one that Linux would refuse.

**Test:** `tests/regression/public_reports/routed-tcp-dropped-after-direct-receive.py`.
