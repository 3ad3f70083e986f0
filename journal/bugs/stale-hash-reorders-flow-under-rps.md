# Stale hash reorders flow under rps

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A veth guest uses receive packet steering on several CPUs. 493 to 568 of 3,200 IPv4 TCP segments are reordered, and none under kernel VXLAN.

**Cause:** A packet that the classifier decapsulated at the uplink kept the hash of its outer headers, while the other paths clear it.

**Fix:** `decapsulate_packet` clears the hash and the receive queue.

**Test:** `tests/regression/public_reports/stale-hash-reorders-flow-under-rps.py`.
