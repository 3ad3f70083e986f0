# Refused take over takes traffic

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `take-over` with the host's own credentials, outside a rollout, exits 3 after it has given `overlayd` the traffic. The host stays listed as unmanaged, and `rollback --hand-back` skips it.

**Cause:** The take-over tested its permission with a dry run, which is always permitted for the sake of `rollout plan`.

**Fix:** The dry run of a real take-over needs the real permission. If that ends before the last step, the take-over returns the traffic to the kernel.

**Test:** `tests/regression/operator/refused-take-over-takes-traffic.py`.
