# An unmanaged host's flow is reordered when its kernel changes the outer source port

Status: open, and no fix exists at the receiver. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Trigger:** A UDP flow sends a fragmented datagram and then a small one. Linux hashes fragments without their ports, so they take another path, which is 50 ms slower.

**Observed:** 16 of 16 flows are reordered, and none without fragments.

**Why no fix exists at the receiver:** No program of Overlay is in the sender's path, so its packets have no sequence number. The receiver sees the same packets at the same times
whether the small datagram was sent first on equal paths or second on a faster one, so any order that it picks is wrong in one of the two cases. Two kernel hosts have the same
reordering, and an adoption of the sender ends it.

**Review:** An independent model reviewer accepted this argument for the receiver only: `sync` could install a rule on the sender. That fix was **not tried**.

**Test:** `tests/regression/adoption/kernel-changes-source-port.py`, an expected failure.
