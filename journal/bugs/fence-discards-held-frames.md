# A fence discards frames behind a gap that their sender does not repeat

Status: fixed. It needs `loss_repair`. A regression of commit 8f6e08bc, which leaves a dead path's held frames to its fence, so that
the sender can repeat them behind the missing ones.

**How it showed:** at commit 18fbeb70, 20 of the 50,000 simulation seeds from 71,000,000 failed: 11 lost a frame, 7 had a late one and 2 a
needless too-big event. Nine of the 11 pass if the receiver always delivers the held frames instead. That would bring back
[fence-abandons-other-gaps](fence-abandons-other-gaps.md).

**Fixed, five seeds:** the receiver had delivered nothing on the path, in seed 71035649 because it had just restarted. Its fence named no last frame, so the sender
repeated none. Such a receiver now delivers what it holds.

**Fixed, seed 80000608:** the fence request promised to repeat the path's frames, so the receiver discarded those that it held. The sender then left out every frame up to its last overtaken repair,
which might have been delivered. It now makes no such promise for a path with an overtaken repair, and sends no repair while a fence is requested.
Seeds 71008556, 71016568, 71045411, 71046167 and 71046527 stopped failing when [counts](../path-counts.md) changed their timing, so it is not proven that they had this cause.

**Fixed, seed 71043455:** a sender whose clock was 1% fast fenced its earlier mapping after 109 ms, and so discarded a frame that took 109.7 ms.

**Wrong guess:** the search for overtaking frames in `resend_log.cc`, which had landed later. All 11 fail without it too.

**Tests:** `simulation_fence_before_first_delivery`, and `simulation_fence_keeps_held_frames_SEED`.

**A related repeat, seed 84008687:** the crash log has one stream's numbers. While a restarted sender's two streams alternated, a crash lost the live one, and the next process requested a delivered frame.
It now tells the sender that it may have lost a position.

**Since then,** a fence [no longer discards held frames](../simulation-failures.md#a-fence-discarded-frames-that-had-arrived).
