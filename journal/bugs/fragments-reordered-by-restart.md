# A restart between the fragments of a datagram reorders its flow

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Cause.** The new process does not know the lane of the first fragment, as in
[fragments-reordered-by-move](fragments-reordered-by-move.md). The same holds after a move whose old host is silent.

**Fix.** The worker's `CrashLog` ([k12-too-big-signals](k12-too-big-signals.md)) has the flows of its last 1,023 first fragments.

**Rejected.** The runtime record, which would take a system call for most datagrams.

**Not covered.** A move whose old host is silent, a crash of release 0.3.0, and a datagram that 1,023 others of the same worker interrupt.

**Tests:** `Paths.LaterFragmentsFollowTheirFirstAlsoAfterACrash`, `tests/regression/record/fragments-reordered-by-restart.py`.
