# A QEMU 7.2 guest loses its network for good if the new host's overlayd restarts at the switchover

Status: fixed. Severity 2. Found by an independent model tester of tenants and moves.

**Trigger:** overlayd on the new host crashes and restarts at once. The migration completes before the incoming QEMU's 1 s
reconnection timer expires.

**Observed:** The guest answers 0 of 20 pings 10 s later (4 of 4 runs). The port is `attached`, without an error, and
`wait --moves` exited 0 in 3 of the 4. In a longer run the guest counted 2,142 frame errors, and overlayd counted those frames as
delivered and the guest's as `drop_spoofed_source`. A further migration repaired it.

**Cause:** QEMU loads the guest's features while it has no backend, and forgets them on reconnection. strace shows `SET_FEATURES`
0x40000000, against 0x150208000 in the control. `Session` accepts that (src/io/vhost/session.cc:175), so
src/io/vhost/virtqueue.cc:59 selects the 10-byte header, and every frame is shifted by 2 bytes. The QEMU patch "vhost-user: Fix
the virtio features negotiation flaw" (December 2022) appears to address this; no newer QEMU was tried.

**Fix:** If a front end sets no driver feature at all, the backend infers the header size and mergeable buffers from the receive queue: the
alignment of its used ring, and the size of the latest buffer. That also covers a guest that negotiates while `overlayd` is down.
Passing the features on with the move would not.

**Cost:** It is an inference. A driver with a page-aligned used ring that has posted no buffer yet is still taken for a legacy one without features.

**Tests:** `tests/regression/tenants/qemu-switchover-without-backend.py`, `VhostPortTest.Infers*`, `FeaturelessVhostPortTest`.
