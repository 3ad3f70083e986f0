# A brief outage loses its frames if they are over 4,095 of one path

Status: fixed, except for [an outage that ends before a reply is overdue](distant-outage-exceeds-window.md). Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** one flow of 60,000 frames/s lost all frames of an outage of 90 ms. At 30,000 frames/s and a round trip of 6 ms, an outage of 80 ms lost its last 500, because new frames arrived faster than the gap was filled.

**Cause:** a number has 13 bits, so a distance over 4,095 counts as an earlier number. The sender paused only after 110 ms of silence, however many frames were unacknowledged.

**Fix:** at a round trip under 20 ms, a path with 3,071 unacknowledged frames pauses as soon as a reply is overdue, if the hold pool has room for four times their size. A path also pauses when its receiver requests 128 consecutive frames that are 2,048 behind the newest.

**Not built:** a plain send window. It would limit a healthy path to 4,095 frames in each round trip, and drop the rest from the hold pool.

**Failed attempt:** pausing after 10 ms, and all lanes of the peer. A light tenant then waited behind a flood whenever the receiver was briefly busy, which `SenderLimitsTest.TheBacklogOfAPauseLimitsNobody` showed.
Without the check for room, a stream to a dead host displaced another pair's frames from a pool of 1 MiB.

**Cost:** the flows that share such a path wait while its receiver is over 20 ms late, and then for the path's backlog.

**Tests:** `RetransmissionTest.OutageOfMoreFramesThanTheWindowLosesNone`, `StreamThatOutrunsTheRetransmissionsLosesNoFrame` and `FullWindowDelaysNoFrameOfADistantPair`, and `tests/regression/core/brief-outage-exceeds-window.py`.
