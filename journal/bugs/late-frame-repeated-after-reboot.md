# A fenced frame that outlives its receiver's reboot arrives twice

Status: open. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Trigger:** One source port gets 30 s of delay. The sender fences it and sends the frames again, and the receiver reboots before the originals arrive.

**Observed:** The original arrives too, in 3 of 3 runs. Without the reboot it does not.

**Cause:** Fences are in the runtime record, which a reboot empties. Nothing in the frame shows its age to a new receiver.

**Failed attempt:** A receiver without a record of a running sender fenced all its paths at the first lease request, until a marker arrived on each. The test still
repeated 18 and 19 of 50 frames, and 11 of 1,000 simulation seeds lost a frame, against none without the change. The likely cause of those losses is that the fences also discard
frames that the sender has never sent again.

**A limit of the test:** It removes the path's delay at the reboot. A trace showed that the slow path's fence was lifted 1 ms after it was set, as a marker overtook the late frames. So this test would
also defeat a fence that survives the reboot, and its control, which keeps the delay, differs in more than the reboot. A variant that kept the delay failed in its setup.

**Not tried:** Saving each fence on disk before its answer. That would put an `fsync` into every path failover, and fail with a hung or restored disk.

**Test:** `tests/regression/adoption/late-frame-repeated-after-reboot.py`, an expected failure.

**With the [quarantine](../resend-behind-fence.md):** unchanged. It covers 2 s, and the test's originals take 30 s. A sparse pair could avoid the port for longer and have it fenced again after a reboot. That would pass this script, but not help a pair that is busy or idle, so it was not built.

**That was then built, and failed.** The quarantine lasted 60 s, and the sender requested a fence again if a lease reply no longer listed it. The script still repeated 19 of 50 frames, for a cause that was not traced.
Six unit tests failed, among them those that require a lane to return to its port and a fresh frame to pass soon after a partition. A sender cannot tell a port that holds packets for 30 s from one that has dropped them,
so every outage would cost its ports for a minute.
