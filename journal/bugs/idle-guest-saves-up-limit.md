# An idle guest saves up its limit, and passes the whole idle time's worth in one burst

Status: fixed. Severity 3. Found by an independent model tester of the core. A regression by 5cd2942, the fix of
[limit-drops-compliant-guest](limit-drops-compliant-guest.md).

**Observed.** With `broadcast_limit_fps = 100` and 8 s of idle time, over 800 of 900 broadcasts passed instead of 16.

**Cause.** The bucket keeps what the rate has yielded since the ring was last known to be empty, and only a read without frames
proves that. A worker could wait for a notification right after a read with frames, and the idle time then counted as its own delay.

**Fix.** A worker polls a port with a limit until a read is empty. A port whose limit is set later counts as empty, and a detached
guest, whose ring may have unread frames, earns at most 6 s of its rate.

A short batch or a successful `enable_notifications` was rejected as the proof. A TAP port allows both while frames are pending.

**Cost.** One more read before a port with a limit becomes idle.

**Tests.** `tests/regression/core/idle-guest-saves-up-limit.py`, `BroadcastLimit.AGuestThatIsIdle*` and
`BroadcastLimit.ADetachedGuestEarnsAtMostTheHoldTime`.
