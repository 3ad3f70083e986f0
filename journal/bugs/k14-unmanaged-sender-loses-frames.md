# K14: an overflowing uplink still loses the frames that cannot be sent again

Status: partly fixed. Severity 2. The remainder of [K14](k14-uplink-overflow-drops-other-tenant.md), which has the two attempts.

**Observed.** Under a flood from four unmanaged hosts, another tenant on a fifth lost 18 to 97 of about 2,515 frames, in 4 of 4 runs.

**Cause.** All tenants share the worker's receive queue. Limits slow only senders of this release, and only toward a UDP uplink. Retransmission needs sequence numbers,
a sending host that is not itself heavy, and success within 500 ms. Ethernet uplinks take the same retransmission code, but were not measured.

**Fix.** The worker lists up to 16 sources on kernel ports that exceed their share, for 1 s. While its socket is half full, a classic socket filter drops their packets.
The filter is removed when the socket is empty and before a handover. A flood that began after 50 ms of idle time was also taken for the backlog of a pause, and
nobody was limited until one full socket had been read. The queue is now examined at the first batch after the interval.

**Measured.** With 1,400-byte frames for the other tenant, a receiver at nice -20 and a load average of about 70 on 32 cores, it lost 30 and 8 of about 2,550 frames, against 651 and 186.
The 30 were all in the first 0.5 s. Before, frames were lost throughout the flood.

**Failed attempt.** Blocking only the sources that the latest window found heavy changed nothing (23 to 60 small frames lost, against 6 to 93). A blocked source vanishes from
the measurement, and the others fill the socket.

**What remains.** The script's flood fills the socket in 3 ms. A source is known only once its packets have been read, and a worker that waits for a CPU cannot attach the filter in time.
Only a queue for each tenant in the kernel would remove that. Floods from 0.3.0 hosts are not filtered, because their GRO runs mix tenants.

**Cost.** A heavy VM of an unmanaged host loses frames from half a socket, not from a full one. A GRO run is judged by its first packet, so another flow with the same outer
source port can be dropped with it. One system call for each batch while a source is listed, and one after each idle time of 50 ms.

**Tests.** `SenderLimitsTest.AKernelsHeaviestSource*`, `SenderLimitsTest.AFloodAfterAnIdleTime*` and `KernelUplinkTest.BlockedSource*`.
`tests/regression/stress/k14-unmanaged-sender-loses-frames.py` is still an expected failure.
