# A busy pair with a dead spare port loses the frames of one path in an outage

Status: open. Severity 2. Found by an independent model tester of loss.

**How it shows:** 30 of 38,524 frames were lost in three outages of 0.5 s, 4.5 s apart. None was repeated or reordered.
The first outage loses nothing, but its frames wait 2.2 s, because the sender puts all 15 ports in quarantine before it finds the spare one dead.

**Cause (from the code, not traced):** once the spare port is known to be dead, `LaneTable::should_repeat` finds no alternative for the last of the 15 paths.
It then gives up that path's frames, so that the pair need not wait for the end of a quarantine.

**Not tried:** making another port the spare one when it is dead. That needs a periodic marker on the spare port, which carries no frame.
Fencing the last path too would replace the loss by a pause of 2 s for all frames of the pair.

**Test:** `tests/regression/core/dead-spare-port-loses-outage.py`, an expected failure.
