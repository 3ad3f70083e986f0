# Export revives reported network

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `apply` of an unedited export adds a reported network again whose last VM has left meanwhile. The empty network stays, and `network add` is refused for its VNI.

**Likely cause:** src/inventory/edit.cc:395 writes it, and only a network with former members is removed: src/controller/discovery/former_members.cc:32. Confirmed.

**Test:** `tests/regression/operator/export-revives-reported-network.py`.
