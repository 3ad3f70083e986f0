# Fq codel port reorders tcp

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest's port is shaped with fq_codel. A flow's small segments overtake its large ones: 35 to 41 of 88 reordered.

**Cause:** A packet that the classifier decapsulated at the uplink kept the hash of its outer headers, while the other paths clear it.

**Fix:** `decapsulate_packet` clears the hash and the receive queue.

**Test:** `tests/regression/fast_path/fq-codel-port-reorders-tcp.py`.
