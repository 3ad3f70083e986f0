# The new host's own multicast counts as the arrival of an adopted gateway

Status: fixed. Severity 1. Found by an independent model tester of adoption. The rest of [gateway-move-false-arrival](gateway-move-false-arrival.md).

**Trigger:** A live move of an adopted gateway whose port on the new host is a veth pair to its own firewall bridge.

**Observed:** The move finished while the guest still ran on the old host, where 0 of 20 frames passed in either direction, in 3 of 3 runs.

**Cause:** The classifier took every frame from an unlisted address for the gateway's, and so the firewall bridge's MLD and router solicitations. Only `overlayd` had the exception.

**Fix:** The classifier has it too. Such a frame goes on to `overlayd`, where it waits for the arrival.

**Test:** `tests/regression/adoption/firewall-bridge-false-arrival.py`.
