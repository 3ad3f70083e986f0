# Behind a VXLAN device created with `dev`, oversize frames get no signal

Status: open. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k10-dev-oversize.py`, an expected failure.
