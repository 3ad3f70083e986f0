# Stale hash reorders flow under rps

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A veth guest uses receive packet steering on several CPUs. 493 to 568 of 3,200 IPv4 TCP segments are reordered, and none under kernel VXLAN.

**Likely cause:** `src/bridge/fast_path/receive_packet.h:179` keeps the outer `skb->hash`, while the other path invalidates it (`src/bridge/fast_path/receive_maps.h:93`). Read.

**Test:** `tests/regression/public_reports/stale-hash-reorders-flow-under-rps.py`.
