# Frames that an outage took are dropped if both their VMs move before it ends

Status: fixed. Severity 3. Found by the simulation, in one of 5,000 seeds with `--check-resend`.

**Trigger:** the underlay drops a frame in an outage. Its source VM moves away, and a fence then returns the frame to the old host's backlog. The destination VM moves too before the outage ends.

**Cause:** the second move took the frame out of the backlog to route it again. A departed port whose pull has started gets no route, so `MovingPort::hold_frame` counted it in `drop_late_after_move`.

**Fix:** such frames stay in the backlog, and follow the destination through its old host, as frames in flight do. The first guess, a further round of the pull, was not needed.

**Test:** `MoveTest.FramesOfAnOutageArriveAlthoughBothVmsMoveBeforeItEnds`.

**The former expected failure** searched for any loss in a move, and what it found (seed 1913) is something else. A sender and a VM's old host had no common format for 4.8 s, so the route
[timed out](../../docs/moves.md#the-timeout), and a fence then sent its frames to the old host. That loss is the documented one, but the rule excuses it only for a frame that never left its sender.
`simulation_open_resend_after_move_timeout` keeps that search.
