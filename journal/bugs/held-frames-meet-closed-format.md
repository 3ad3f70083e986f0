# Frames of a very slow path are dropped as a format mismatch

Status: fixed until `finalize`. Found by simulation seed 14001053, 1 of 9,200.

**How it shows:** VXLAN has 3.8 s of delay, which exceeds the assumed packet lifetime, and its receiver reboots and then contracts. It reads 8 frames, and counts them as `drop_format_mismatch` 60 to 80 ms later, at a lease request.

**Cause:** VXLAN closed at 20.58 s, and the frames arrived at 20.86 s.

**Fix:** a frame from a managed peer's lane is delivered in any format of the build, unless its path is fenced or the rollout is finalized. That keeps the order, because its lane has not left a path that was neither drained nor fenced.

**Test:** `Lease.AFrameThatOutlivesItsLeaseIsDeliveredInAClosedFormat`. The seed no longer has that schedule.
