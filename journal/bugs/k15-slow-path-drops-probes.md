# K15: `take-over` reorders frames if a slow path drops the TCP probes

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Odd source ports from h1 to h2 take a 60 ms path that drops TCP. h1 is adopted with the default options while its guest sends 32 UDP flows.

**Observed:** `take-over` exits 0, and 15 to 16 frames are reordered, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The spread comes only from the probes that are answered (journal/bugs/known-k15-path-delay-spread.md). About half get no reply here, which the command could take as a reason to refuse or to hold longer.

**Test:** `tests/regression/adoption/k15-slow-path-drops-probes.py`, an expected failure.
