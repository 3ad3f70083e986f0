# K14: an overflowing uplink still loses the frames that cannot be sent again

Status: open. Severity 2. The remainder of [K14](k14-uplink-overflow-drops-other-tenant.md), which has the two attempts.

**Observed.** Under a flood from four unmanaged hosts, another tenant on a fifth lost 18 to 97 of about 2,515 frames, in 4 of 4 runs.

**Cause.** All tenants share the worker's receive queue. Limits slow only senders of this release, and only toward a UDP uplink. Retransmission needs sequence numbers,
a sending host that is not itself heavy, and success within 500 ms. Ethernet uplinks take the same retransmission code, but were not measured.

**Test.** `tests/regression/stress/k14-unmanaged-sender-loses-frames.py`, an expected failure.
