# A migration discards the unread UDP segmentation packets of a local sender

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** the migrating guest's TAP device has `TUN_F_USO4` and `TUN_F_USO6`, as a hypervisor sets them for a guest that negotiates UDP
segmentation offload. A guest on the same bridge sends with `UDP_SEGMENT`, as QUIC does, during the downtime.

**Cause:** `append_frames` (src/io/tap/guest_queues.cc:79-92) ignores a packet that `Segmenter::parse_packet` rejects, without a counter, and that accepts
only TCP (src/io/tap/segmenter.cc:29). overlayd chooses the offloads of its own TAP devices, but not of this one.

**Test:** `tests/regression/adoption/migration-drops-udp-segments.py`, an expected failure.
