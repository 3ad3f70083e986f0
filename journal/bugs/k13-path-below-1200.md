# A path below 1,200 bytes loses frames without a signal, although the underlay sends ICMP

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k13-path-below-1200.py`, an expected failure.
