# Under a fast jumbo stream, segments multiply the loss and delay of a falling MTU

Status: the loss is fixed, and the delay is open. Severity 2. Found by an independent model tester of the fix for [a falling MTU](falling-mtu-loses-fragmentable.md), which had caused it.

**How it showed:** at 700 Mbit/s without DF, a fall from 9,000 to 1,600 bytes lost 14,000 to 18,000 frames instead of 4,700, most without an event. Another tenant waited over 400 ms instead of 180.

**Cause:** the retransmission budget counted frames, of which each took 23 signed packets.

**Fix:** a worker sends at most 4,096 such segments a second.

**What remains:** a frame beyond that budget is repeated only whole, and so gets a too-big event instead of arriving. On a loaded machine, 1,100 to 1,300 frames got a late event and none overflowed the hold pool,
against 5,300 to 6,400 lost without segments. The other tenant still waited 430 to 530 ms instead of 200. A burst of 12,288 segments gave 480 to 760 ms. The wait is not traced.

**Test:** `tests/regression/core/segments-stall-falling-mtu.py`, an expected failure.
