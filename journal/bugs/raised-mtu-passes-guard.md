# Raised mtu passes guard

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: the cloud raises a running network's MTU from 1450 to 1550. The entries keep 1450, so the rollout lowers the usable MTU without `--accept-mtu-reduction`.

**Likely cause:** Confirmed by the entry: only `make_reported_vm` sets the MTU (src/inventory/reported_port.cc:44), and `apply_reported_port` does not.

**Test:** `tests/regression/cloud/raised-mtu-passes-guard.py`.
