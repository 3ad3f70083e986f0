# A bulk sender's local frames wait for a full Ethernet link

Status: open, and no complete fix is possible. Severity 3. The remainder of [full-link-delays-local-frames](full-link-delays-local-frames.md).

**Observed.** A guest that sends 1,000 frames/s toward a stopped link sees its frames for a local VM wait until the link counts as down, after 1 s.

**Why it remains.** The guest's ring is one queue, so a local frame can be read only after the remote frames before it. If the guest sends faster than the link, the host must
keep an ever larger number of those, drop them, or stop reading. Memory and the hold time are finite, and dropping breaks P6, as
[slow-link-drops-frames](slow-link-drops-frames.md) measured. Some allowance is therefore always exceeded. The host reads ahead by 256 frames.

**Test.** `tests/regression/stress/full-link-delays-bulk-sender.py`, an expected failure.

**Review:** an independent model reviewer accepted the argument for a sustained excess. The test's 2.8 MB would fit a larger read-ahead, bounded by bytes and by what the link drains within the hold time. That was not tried.
