# K14: an overflowing uplink still loses the frames that cannot be sent again

Status: fixed. Severity 2. The remainder of [K14](k14-uplink-overflow-drops-other-tenant.md), which has the two attempts.

**Observed.** Under a flood from four unmanaged hosts, another tenant on a fifth lost 18 to 97 of about 2,515 frames, in 4 of 4 runs.

**Cause.** All tenants share the worker's receive queue. Limits slow only senders of this release, and only toward a UDP uplink. Retransmission needs sequence numbers,
a sending host that is not itself heavy, and success within 500 ms. Ethernet uplinks take the same retransmission code, but were not measured.

**Test.** `tests/regression/stress/k14-unmanaged-sender-loses-frames.py`.

**A third attempt (d47fdfd, undone).** While the socket was half full, a socket filter dropped the packets of up to 16 kernel sources above their share. With 1,400-byte frames, a receiver at nice -20
and a load average of about 70, the other tenant lost 30 and 8 of about 2,550 frames, against 651 and 186. Blocking only the latest window's heavy sources changed nothing.
The script still failed, because its flood fills the socket in 3 ms, and the filter [lost frames that fit](filter-drops-frames-that-fit.md).

**Fix:** a BPF program [divides the queue among networks](../receive-queue-shares.md) before packets enter it. The script lost 0 of 2,507 frames, and release 0.4.0 lost 20 of 2,505 right afterwards.
