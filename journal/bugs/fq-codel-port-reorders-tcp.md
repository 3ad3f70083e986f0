# Fq codel port reorders tcp

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest's port is shaped with fq_codel. A flow's small segments overtake its large ones: 35 to 41 of 88 reordered.

**Likely cause:** A frame that is decapsulated at the uplink keeps the outer `skb->hash` (src/bridge/fast_path/receive_delivery.h:88), while the other paths clear it. The path is confirmed by the control, and the hash is read.

**Test:** `tests/regression/fast_path/fq-codel-port-reorders-tcp.py`.
