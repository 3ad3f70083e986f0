# K6: a sender that missed an adoption and a move loses its frames until the old host's answer arrives

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** h3 is partitioned while h1 is adopted and its VM moves to h2. h3 then reaches h1 again, over a 50 ms path from h1, but no controller, and its guest sends. No firewall is needed: the delay suffices.

**Observed:** The first 18 to 23 are lost, in 3 of 3 runs. With 2 s between the partition's end and the first frame, none was lost (1 run of an earlier version).

**Cause (from the documents and journal, not traced anew):** The unleased gate (src/protocol/unleased_gate.cc) opens 5 ms after its lease request, and the old host no longer forwards (journal/moves.md, Open).

**Test:** `tests/regression/adoption/k6-missed-adoption-slow-answer.py`, an expected failure.
