# Export revives reported network

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**How it showed:** `apply` of an unedited export adds a reported network again whose last VM has left meanwhile. The empty network stays, and `network add` is refused for its VNI.

**Cause:** `apply` added the listed network, and only the departure of a member removes a reported one.

**Fix:** `apply` adds no reported network that would have no VM.

**Test:** `tests/regression/operator/export-revives-reported-network.py`.
