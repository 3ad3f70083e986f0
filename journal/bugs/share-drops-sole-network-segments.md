# The division of the receive queue drops a sole network's small frames early

Status: fixed. Found by an independent test of the [receive queue's shares](../receive-queue-shares.md).

**Trigger:** A worker is stopped while one network's 60-byte frames arrive over a veth device in runs of 60 segments. 252,300 of 300,000 arrive, and the rest count as `frames_over_share`,
although they took only 21 MB of the socket. Release 0.4.0 delivers all 300,000, which take 25 MB of its 64 MiB. Both releases deliver backlogs of 25,000 single frames of 1,442 bytes,
40,000 such frames in runs, 150,000 frames of 242 bytes in runs, and 70,000 single frames of 60 bytes.

**Cause:** A socket filter cannot read a packet's memory size, so each segment is charged 256 bytes more than its payload. A run that was never split needs almost none of that.

**Rejected:** A lower charge for all runs. A run that GRO has built from a NIC's buffers takes far more than 256 bytes for each segment, so a flood could then fill the socket before its share.

**Fix:** GRO needs NAPI, and the filter can read a packet's NAPI ID. A socket is charged for further segments only once a packet with such an ID has reached it. Until then, a run is the single buffer of a sender
behind a virtual device, and the test's backlog is charged 24 MB for its 25 MB. The choice is for the whole socket, because the reader must compute the same cost and sees no ID.
On a kernel without `CONFIG_NET_RX_BUSY_POLL` every ID is 0, so merged runs of small frames are charged too little there.

**Test:** `tests/regression/devices/share-drops-sole-network-segments.py`.
