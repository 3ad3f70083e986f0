# K19: a sender that missed a hand-back holds its frames until it reaches a controller, if the peer's overlayd has stopped

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** h2 reaches no controller from before h1's hand-back until 7 s after it. h1's overlayd stops after `hand-back`. **docs/adoption.md advises leaving it running**, so this takes a crash or an operator's haste. It has K19's symptom, but may not have the cause of the untraced run.

**Observed:** The longest delay is 5.0 to 5.8 s in 3 of 3 runs, without loss. It follows the controller outage (1.9 s with 4 s), so a longer one should lose frames.

**Cause (from the documents and journal, not traced anew):** The sender's tables call the peer managed, and only the peer's overlayd can correct that.

**Test:** `tests/regression/adoption/k19-missed-hand-back-stall.py`, an expected failure.
