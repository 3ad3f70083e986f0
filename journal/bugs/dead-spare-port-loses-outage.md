# A busy pair with a dead spare port loses the frames of one path in an outage

Status: fixed. Severity 2. Found by an independent model tester of loss.

**How it shows:** 30 of 38,524 frames were lost in three outages of 0.5 s, 4.5 s apart. None was repeated or reordered.
The first outage loses nothing, but its frames wait 2.2 s, because the sender puts all 15 ports in quarantine before it finds the spare one dead.

**Cause (from the code, not traced):** once the spare port is known to be dead, `LaneTable::should_repeat` finds no alternative for the last of the 15 paths.
It then gives up that path's frames, so that the pair need not wait for the end of a quarantine.

**Fix:** an outage's frames are never given up for lack of a port. The pair waits for a quarantine to end, which also keeps the frames of a second outage within 2 s.
To make that wait rare, the spare port gets a marker every 4 s, and the next lower port is the spare one while it is dead. The script's first outage still waits 2.2 s, because its port dies with that outage.

**Wrong first version:** the spare port was tested during a fault too. After a route change of 900 ms, 176 frames then overflowed a hold pool of 1 MiB, for a reason that was not traced.

**Test:** `tests/regression/core/dead-spare-port-loses-outage.py`.
