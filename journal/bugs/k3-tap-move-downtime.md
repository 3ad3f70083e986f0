# A `tap` port loses the frames of a move's downtime

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k3-tap-move-downtime.py`, an expected failure.
