# A delivered frame gets a signal after its receiver's restart; a sender's crash loses a signal; a short dip gives no ICMP

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Test:** `tests/regression/record/k12-too-big-signals.py`, an expected failure.
