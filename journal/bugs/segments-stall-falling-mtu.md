# Under a fast jumbo stream, segments multiply the loss and delay of a falling MTU

Status: fixed. Severity 2. Found by an independent model tester of the fix for [a falling MTU](falling-mtu-loses-fragmentable.md), which had caused it.

**How it showed:** at 700 Mbit/s without DF, a fall from 9,000 to 1,600 bytes lost 14,000 to 18,000 frames instead of 4,700, most without an event. Another tenant waited over 400 ms instead of 180.

**Cause:** the retransmission budget counted frames, of which each took 23 signed packets.

**Fix:** that fix was undone.

**Failed attempt:** with a budget of 4,096 segments a second, only 1,100 to 1,300 frames were lost, but the other tenant still waited 430 to 530 ms on a loaded machine.

**Wrong guess:** that the segments cause this delay. Without them, one run lost 1,684 frames, each with an event, and the other tenant waited 462 ms. The programs before that fix lost 5,300 to 6,400, and it waited 200 ms.
After [the pauses were narrowed](steady-loss-builds-backlog.md), it waited 162 to 254 ms in 4 runs. Those ran on an idle machine, so load may explain part of the difference.

**Test:** `tests/regression/core/segments-stall-falling-mtu.py`.
