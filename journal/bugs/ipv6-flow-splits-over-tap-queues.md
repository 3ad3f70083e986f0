# Ipv6 flow splits over tap queues

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The receiving guest has a multiqueue TAP device. Small and large segments of one IPv6 flow take different queues: 7 of 8 flows, and 300 of 800 segments reordered.

**Likely cause:** The same: the TAP device's flow dissector reads the frame as IPv4. Confirmed by the IPv4 run.

**Test:** `tests/regression/fast_path/ipv6-flow-splits-over-tap-queues.py`.
