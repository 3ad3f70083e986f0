# Tag rules judge a shared address by the wrong VM, and pass every denied frame

Status: open. Severity 1. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k18-shared-address-tags.py`, an expected failure.
