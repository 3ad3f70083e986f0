# A gateway or a VM with extra_macs is moved to a 0.2.0 host without a refusal

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `vm move vm1 h3 --cold --wait`, where vm1 has `is_gateway` and `extra_macs`, and h3 runs 0.2.0 and has no VM of that network yet.

**Observed** (3 of 3 runs): exit 0, "relocated 1 VM", although the controller then refuses the same setting for another VM because of h3.
docs/inventory.md says that such a host drops those addresses' frames; the script checks only the exit status.

**Cause:** `check_new_settings` (src/controller/migration/move_admission.cc) uses `has_moved` only for limits.

**Fix:** The check also covers a move of a VM that has `extra_macs` or is a gateway.

**Cost:** None.

**Tests:** `tests/regression/operator/gateway-moved-to-previous-host.py`.
