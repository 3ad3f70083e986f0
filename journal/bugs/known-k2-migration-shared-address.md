# An adopted VM's migration loses and reorders the frames of a shared or unlisted address

Status: open. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k2-migration-shared-address.py`, an expected failure.
