# A VM that arrives while its new host's overlayd restarts stays unreachable until it sends by itself

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** A guest that announced itself while its new host's overlayd was down got no frame until it sent again.

**Cause:** The engine learned of an arrival only from a frame in the relay.

**Fix:** An armed port reads the guest's location from the classifier every 50 ms. For a port that was not yet identified or
attached, the slot's last source address or the bridge's learned entry shows the arrival.

**Test:** `tests/regression/adoption/arrival-lost-in-restart.py`, `tests/regression/adoption/arrival-without-relayed-frame.py`.
