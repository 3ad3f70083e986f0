# A host on a restored disk that outdated witnesses confirm leaks frames across tenants, and goes on after a current witness is back

Status: open. Severity 1. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k9-restored-disk-reused-vni.py`, an expected failure.
