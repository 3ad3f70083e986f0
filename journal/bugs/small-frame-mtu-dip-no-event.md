# Frames of 577 to 1,200 bytes that a brief MTU dip drops get no suspected event

Status: fixed. Severity 2. Found by an independent model tester with a record of all frames.

**Observed:** three dips to 1,000 bytes, of 300 ms each at a round trip of 40 ms, lost 90 frames without a signal, event or counter.

**Cause:** `SmallFrameLosses` discarded a loss that fitted the next measurement, and found only losses that lasted until the last acknowledged frame.
It also gave up after 6 s on a measurement that was still advancing.

**Fix:** such a frame gets a suspected event, as a large one does. The search also tries intervals that end earlier, and a loss waits while the measurement advances.

**Cost:** a frame of that size that is lost for another reason can get a suspected event too.

**Not covered:** the digest has 32 bits, so the search for an interval is bounded. Among 1,000 unacknowledged frames over 576 bytes it tries the 33 smallest sizes, and among more than 5,792 none.

**Test:** `tests/regression/record/small-frame-mtu-dip-no-event.py`, and `SmallFrameLoss` in `tests/datapath/small_frame_loss_test.cc`.
