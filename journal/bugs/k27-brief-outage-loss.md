# K27: frames that are sent into an outage of 50 ms are not sent again

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger:** Three partitions of 50 ms between two managed hosts, under 500 frames/s.

**Observed:** 78 to 81 of about 2,830 frames are lost, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The lanes pause only after 110 ms, and a frame that a later one has overtaken is not repeated (journal/bugs/k27-short-partition-loss.md, Still lost).

**Test:** `tests/regression/record/k27-brief-outage-loss.py`, an expected failure.
