# A move between the fragments of a datagram reorders its flow

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Observed.** The flow's next datagram overtook the last fragment in 12 of 16 flows.

**Cause.** A later fragment has no ports, and takes the lane that its host remembers for the first one. The new host remembered
none.

**Fix.** The old host's first batch has the flows of the guest's last 64 datagrams. A restart has the same effect, and is still
open ([fragments-reordered-by-restart](fragments-reordered-by-restart.md)).

**Cost.** Up to 1 KiB in the first batch.

**Test.** `tests/regression/record/fragments-reordered-by-move.py`.
