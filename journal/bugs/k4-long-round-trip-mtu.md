# At a round trip near 2 s, frames and signals are lost behind an MTU search

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k4-long-round-trip-mtu.py`, an expected failure.
