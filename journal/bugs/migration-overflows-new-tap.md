# A live migration loses the frames of the downtime beyond the new TAP device's 1,000

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** A migration with 3,000 frames in its downtime lost up to 2,130 of them in the new TAP device's default queue of
1,000.

**Cause:** Only the old port's queue was lengthened. The test hid it by creating every port with `txqueuelen 16384`.

**Fix:** The new port's queue is 32,767 for the time of the move. The
network's other adopted guests get 8,192, for the frames that the moving guest sends while its routes are closed. All ports get their original length back once the move is over
and the queue is empty. The test's ports have the default length, which revealed
[queue-change-drops-frames](queue-change-drops-frames.md).

**Cost:** Outside a move the queue is the operator's, so a larger backlog that overlayd delivers at once can still overflow it. A
permanent long queue was rejected: a stopped guest could be made to hold gigabytes of segmentation packets.

**Test:** `tests/regression/adoption/migration-overflows-new-tap.py`. `tests/adopt/test_migration.py`.
