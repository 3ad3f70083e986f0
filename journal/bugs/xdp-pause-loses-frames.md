# A paused AF_XDP receiver loses frames after 4,096 packets, and the sender neither waits nor repeats them

Status: fixed. Severity 2. Found by an independent model tester of the core.

**Trigger:** `overlayd` with the AF_XDP uplink is stopped for 1 s (SIGSTOP) while one guest sends it 10,000 frames/s of 100 bytes.
That is 1 MB, well within the 16 MiB of hold and the 4 MiB of copies. At the brief's 7,500 frames/s per host, 0.55 s suffice.

**Observed:** 5,971 of 30,040 frames lost. The receiver counts `drop_receive_socket` 5,998. The sender counts no drop, no fence
and no `resent`, and held only 10 frames. The vhost-user uplink does the same (510 frames in a pause of 2.5 s at 1,500 frames/s).

**Cause:** a peer's silence closes no lane. `Peer::send` and `LaneTable::can_send` admit frames until the lease ends, up to 3 s after
the last reply, although the 40 ms checks go unanswered. The receive ring (`kReceiveCount`, src/io/xdp/socket.h) overflows. After the
pause the path's newest frames arrive, so the last fingerprint matches and the gap in the middle is never seen
(`Peer::on_lease_reply`, `SentFrames::list_lost_frames`).

**Fix:** No change of its own. Since f73498d a sender pauses its lanes to a silent peer and sends the unacknowledged frames again. The
script lost 0 of 30,250 frames in one run.

**Cost:** None beyond that commit's.

**Tests:** `tests/regression/core/xdp-pause-loses-frames.py`.
