# Frames that an outage drops are not sent again if their receiver restarts before it ends

Status: fixed for a crash or a restart of `overlayd`. Severity 2. Found by a developer, with `overlay-simulation --require-resend`.

**How it showed:** the frames of a partition's first 110 ms, before the lanes pause, never arrived.

**Cause:** the new process could not name a path's last delivered frame. The sender could not tell lost frames from delivered ones whose acknowledgement was lost, and repeated none.

**Fix:** each path's last frame, digest and [sequence number](k27-brief-outage-loss.md) are in the `CrashLog`, written before the frame is delivered. An entry in the runtime record makes them valid,
and goes with a reboot, a process of 0.3.0, another worker count or `overlayd gate`.

**Cost:** 18 bytes written for each received frame, and 600 KiB more for each worker's crash log.

**Still lost:** after a reboot, no record of the delivered frames exists unless each frame waits for a disk. After a change of the worker count, in VXLAN on an
[adopted host](adopted-receiver-outage-loss.md), and beyond 1,024 senders for a worker, the record is not used.

**Tests:** `RetransmissionTest.ReceiversCrashInAnOutageLosesNoFrame`, `tests/regression/record/restart-in-outage-loses-frames.py`.
