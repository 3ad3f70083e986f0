# It also loses what a shaper still has after 1 s

Status: open. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k2-migration-shaper.py`, an expected failure.
