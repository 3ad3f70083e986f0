# Oversize frames at round trips of seconds

`delay-jumps.toml --seed 7078 --uplink af-xdp` lost 150 frames to the hold timeout at 6b8f497. A fault of 2 s, with a round trip of 1.8 s, had
lasted 6.4 s, probably because the loaded machine stalled the lab. With the fault set to 15 s, three of three seeds lost over 420 frames that fit.
F28 of 0.2.0 was of the same kind.

An oversize frame holds its lane until the path's MTU is measured again. A waiting lane also left at once for its preferred port, which
costs no further delay at a short round trip. Here it added a drain and another measurement, although that port could not carry the frame either.

| Change | Result, with three seeds each |
|---|---|
| **A lane finishes its measurement, unless the other port is known to carry the frame** | With the third row: no loss. With a switch and a rollback during the delay, 6 frames of one seed got no signal. 2 of 14 unit test cases fail without it |
| **An MTU that equals the link's stays valid for two more round trips**, since it cannot rise | `long-delay.toml`, which has that switch and rollback, passes |
| At the timeout, a frame above the link's MTU is told that MTU | Reverted. After a 6 s partition the path's MTU had fallen, and seeds 51141135 and 51204951 got a wrong one |
| At the timeout, a frame of unknown fit is sent, and receipts report its loss | No gain in the open case below: 526 to 929 lost, against 543 to 619. Not kept |

## Open

With a path MTU below the link's, each new path needs a search of five rounds, and frames timed out behind it.
[That was fixed later](bugs/k4-long-round-trip-mtu.md).

The second change has a price, found by reading. If the MTU falls below the link's during those two round trips, a signal still names the old one,
and the guest learns the new one only from the late signal for its next large frame.
