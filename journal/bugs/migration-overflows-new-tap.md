# A live migration loses the frames of the downtime beyond the new TAP device's 1,000

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** A migration with 3,000 frames in its downtime lost up to 2,130 of them in the new TAP device's default queue of
1,000.

**Cause:** Only the old port's queue was lengthened. The test hid it by creating every port with `txqueuelen 16384`.

**Fix:** The new port's queue is 32,767 for the time of the move. Every other adopted TAP port gets 8,192, like overlayd's own,
for any backlog that overlayd delivers at once. The test's ports have the default length, which revealed
[queue-change-drops-frames](queue-change-drops-frames.md).

**Attempts:** Linux rejects a length above 32,767. Returning to the operator's 1,000 after a move lost about 1,050 frames for a
neighbor in one run on a loaded machine.

**Cost:** A stopped guest can hold 8,192 packets instead of 1,000, also after a hand-back. A larger backlog can still overflow.

**Test:** `tests/regression/adoption/migration-overflows-new-tap.py`, `tests/adopt/test_migration.py`.
