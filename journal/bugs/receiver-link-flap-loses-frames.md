# A link outage of 0.6 s behind a Linux router loses its first 125 ms of frames

Status: fixed. Severity 2. Found by an independent model tester of the core.

**How it showed:** the receiver's interface was down for 0.6 s under 2,000 frames/s. About 250 of 9,230 frames were lost, with no drop counter.

**Cause:** the router's ARP queue drops its oldest packets, and sends the newest when the link returns. Those were delivered first, and their acknowledgement freed the copies of all earlier frames.

**Fix and cost:** those of [K27](k27-brief-outage-loss.md), commit a1b3315. The receiver holds the frames that follow the gap and requests the missing ones.

**Tests:** `RetransmissionTest`, and `tests/regression/core/receiver-link-flap-loses-frames.py`, which is Extended.
