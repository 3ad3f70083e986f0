# A full Ethernet link drops the frames of a guest that sends in small batches, instead of slowing it down

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** two vhost-user uplinks, joined by a link of 800 frames/s (9 Mbit/s). A vhost-user guest sends 6 frames of 1,400 bytes about
every 2 ms, and waits whenever its ring is full.
**Expected:** backpressure and no loss, as on 3967c97 (0 lost in 5 of 5 runs, over the settings below).
**Observed:** 3,726 and 3,696 of 12,000 lost, as `drop_hold_timeout` on h1. At 1,800 frames/s (20 Mbit/s): 1,310 and 1,282 of 36,000. With
8,000-byte frames: 60 of 8,000 (`drop_hold_overflow`, 64 Mbit/s) and 66 of 16,000 (`drop_hold_timeout`, 83 Mbit/s).
**Control:** the link is faster than the guest.
**Cause (from the code):** `Worker::poll_ports` reads a port that is no bulk sender until it has added 8,192 frames, whatever their size and
the link's rate, although the hold queues keep 16 MiB for 6 s.
`queued_frame_count` is also reset whenever the uplink's own backlog is empty, while the hold queues may still be full, so 8,192 is probably
no bound (at 1,800 frames/s they would drain in 4.6 s).
**Elsewhere:** TAP guests and AF_XDP uplinks take the same code. Not run.

**Fix:** behind a stalled link, a port waits as soon as a batch has frames for other hosts.

**Cost:** such a port's local frames wait with it, which [full-link-delays-local-frames](full-link-delays-local-frames.md) has since confined to ports with 256 held frames.

**Tests:** `tests/regression/stress/slow-link-drops-frames.py`.
