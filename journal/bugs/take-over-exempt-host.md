# A failed `take-over` of an exempt host takes its traffic all the same, and `hand-back` cannot return it

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** after `finalize`, the operator starts overlayd on the exempt gateway and runs `take-over`.

**Cause:** `take_over_host` changes the owner and saves the record (src/adopt/adoption.cc:95-101) before it first asks the controller whether the
host may be managed (line 105).

**Test:** `tests/regression/adoption/take-over-exempt-host.py`, an expected failure.
