# Raised mtu passes guard

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: the cloud raises a running network's MTU from 1450 to 1550. The entries keep 1450, so the rollout lowers the usable MTU without `--accept-mtu-reduction`.

**Cause:** Only the report that added a VM set its MTU.

**Fix:** Every report of a reported VM sets it.

**Test:** `tests/regression/cloud/raised-mtu-passes-guard.py`.
