# Frames are lost if the old host and a sender both miss a forced move

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k1-forced-move-missed.py`, an expected failure.
