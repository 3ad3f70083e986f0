# K26: `take-over --clsact` and its `hand-back` lose frames

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Six cycles of both commands under up to 10,000 frames/s in each direction.

**Observed:** 0 to 100 inbound and 9 to 21 outbound frames are lost, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** Not traced. The attachment is in src/bridge/tc_hook.cc. The script does not tell which command loses them.

**Test:** `tests/regression/adoption/k26-clsact-adoption-loss.py`, an expected failure.
