# Refused take over takes traffic

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `take-over` with the host's own credentials, outside a rollout, exits 3 after it has given `overlayd` the traffic. The host stays listed as unmanaged, and `rollback --hand-back` skips it.

**Likely cause:** The preceding dry run is always permitted: src/controller/adoption/host_access.cc:37, src/adopt/adoption.cc:133. Read.

**Test:** `tests/regression/operator/refused-take-over-takes-traffic.py`.
