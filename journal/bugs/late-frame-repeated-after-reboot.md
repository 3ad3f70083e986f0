# A fenced frame that outlives its receiver's reboot arrives twice

Status: open, with no attempt in code. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Trigger:** One source port gets 30 s of delay. The sender fences it and sends the frames again, and the receiver reboots before the originals arrive.

**Observed:** The original arrives too, in 3 of 3 runs. Without the reboot it does not.

**Cause:** Fences are in the runtime record, which a reboot empties. Nothing in the frame shows its age to a new receiver.

**Considered:** Saving each fence on disk before its answer would put an `fsync` into every path failover, and fail with a hung or restored disk. A rebooted
receiver could instead treat every path as fenced until a marker arrives on it. That needs a new capability, as earlier releases and kernels send no such marker, and
it would not cover a sender that has rebooted too and reuses the port.

**Test:** `tests/regression/adoption/late-frame-repeated-after-reboot.py`, an expected failure.
