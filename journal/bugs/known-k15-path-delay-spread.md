# By default, an owner change reorders frames if path delays differ by over 4 ms

Status: open. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k15-path-delay-spread.py`, an expected failure.
