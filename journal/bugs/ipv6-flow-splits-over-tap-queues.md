# Ipv6 flow splits over tap queues

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The receiving guest has a multiqueue TAP device. Small and large segments of one IPv6 flow take different queues: 7 of 8 flows, and 300 of 800 segments reordered.

**Cause:** A packet that the classifier decapsulated at the uplink kept the outer `skb->protocol`, IPv4. The TAP device's flow dissector then misread the frame.

**Fix:** `decapsulate_packet` changes it with `bpf_skb_change_proto`, which Linux 6.1 has too, before it removes the outer headers.

**Test:** `tests/regression/fast_path/ipv6-flow-splits-over-tap-queues.py`.
