# A restart between the fragments of a datagram reorders its flow

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Cause.** The new process does not know the lane of the first fragment, as in
[fragments-reordered-by-move](fragments-reordered-by-move.md). The same holds after a move whose old host is silent.

**Not tried.** The runtime record could keep each datagram that is incomplete at the end of a batch. Or a later fragment without
a first one could hold every lane to its peer until it has been drained.

**Test:** `tests/regression/record/fragments-reordered-by-restart.py`, an expected failure.
