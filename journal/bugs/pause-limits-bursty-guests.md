# After a receiver's pause of 800 ms, senders drop the bursts of guests that are far below capacity

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** 16 vhost-user guests on h1 each send 512 frames of 1,400 bytes every 250 ms (33,000 frames/s in all) to a VM on h2. h2 gets
SIGSTOP for 800 ms. The backlog fits into its socket.
**Expected:** no loss, as on 3967c97 (0 of 131,072, 2 of 2 runs).
**Observed:** 4,278, 2,873 and 4,325 of 131,072 lost, all `drop_overload` on h1; h2 drops nothing. 4 guests with bursts of 1,024 lost 47.
**Control:** no pause: 0 lost.
**Cause:** `SenderLimits::finish_batch` sends limits whenever the socket is half full, also while it drains. `send_limits` always limits the
heaviest sources, because the capacity is 3/4 of
what was read. `check_limit` then allows a burst of only 10 ms of the share (at least 64 frames), for 1 s after the backlog is gone. "Their
limits cost them nothing" holds only for evenly paced senders; TCP windows and TSO are bursts.
**Elsewhere:** any other backlog that half fills the socket (several senders' held frames after a partition, a slow handover); a sender that
reads its own guests' backlog after a pause. Not run.

**Fix:** after a pause of 50 ms that leaves the socket half full, nobody is limited until that backlog has been read.

**Not chosen, or wrong at first:** limiting only while the socket's usage grows. Linux releases a UDP socket's memory in steps of a quarter
(from memory), so no trend shows.

**Cost:** a flood that begins in a pause is limited later. A backlog without a pause, as from several senders after a partition, can still start limits.

**Tests:** `tests/regression/stress/pause-limits-bursty-guests.py`, and `SenderLimitsTest.TheBacklogOfAPauseLimitsNobody`.
