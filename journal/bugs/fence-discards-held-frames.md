# A fence discards frames behind a gap that their sender does not repeat

Status: partly fixed. It needs `loss_repair`. A regression of commit 8f6e08bc, which leaves a dead path's held frames to its fence, so that
the sender can repeat them behind the missing ones.

**How it showed:** at commit 18fbeb70, 20 of the 50,000 simulation seeds from 71,000,000 failed: 11 lost a frame, 7 had a late one and 2 a
needless too-big event. Nine of the 11 pass if the receiver always delivers the held frames instead. That would bring back
[fence-abandons-other-gaps](fence-abandons-other-gaps.md).

**Fixed, five seeds:** the receiver had delivered nothing on the path, in seed 71035649 because it had just restarted. Its fence named no last frame, so the sender
repeated none. Such a receiver now delivers what it holds.

**Open, not traced:** 71008556, 71016568, 71045411 and 71046167. In the first, the frame was 6.6 s old, so its copy had probably expired.
Seeds 71043455 and 71046527 lose a frame for other reasons. In both, a host is killed within a second.

**Wrong guess:** the search for overtaking frames in `resend_log.cc`, which had landed later. All 11 fail without it too.

**Tests:** `simulation_fence_before_first_delivery`, and the expected failure `simulation_open_fence_discards_held_frames`.
