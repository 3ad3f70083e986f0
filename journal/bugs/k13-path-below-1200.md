# A path below 1,200 bytes loses frames without a signal, although the underlay sends ICMP

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**How it showed:** 100 of 100 packets of 1,100 bytes vanished on a path of 1,000.

**Cause:** frames of up to 1,200 bytes have no receipts, and no measurement went below that size.

**Fix:** the sender's copies reveal the loss. A path's last frames wait for a measurement and are judged again. For overtaken ones, the gap in the sum of the hashes
identifies all frames above some size, which are signalled after the measurement. A search continues from 576 bytes after ten rounds in which no probe of 1,200 passed.

**The first fix was incomplete.** The script lost 1 of 100 frames in CI. In virtual time, a frame every 2 ms left 742 of 750 without a signal. There were three causes:

- A marker with a frame behind it counted the missing frames before it as drained, and they were freed without a signal. Under a steady stream, that was every marker.
- After one repeat, a path's next losses were freed in the same way until it had delivered a frame. So a second fall gave no signal at all.
- With spread lanes, the other paths' measurements ended as estimates, which are not enough for a signal.

Now every lost copy that is not sent again is judged by a measurement, which is urgent. A marker that misses a frame of 577 to 1,200 bytes starts it at once.
That costs frames over 576 bytes one round trip after such a loss. Falls above 1,200 bytes have receipts, and did not have the race.

**Rejected:** receipts from 576 bytes on. Earlier releases sum from 1,200, so the digests would never match.

**Second fix:** beside another loss, no size pattern matched the gap. Under steady loss, such a path was therefore never measured. Every frame of 577 to 1,200 bytes in an unexplained gap now waits for a measurement,
and gets a signal if it exceeds the result. That includes one which was delivered just before the fall. These records also survive a handover.

**Not covered:** a frame without a copy gets no signal.
Control messages are not split, and a move's reach 1,200 bytes.

**Tests:** `SmallFrameLoss`, `MtuFallTimingTest`, three cases of `MtuFallTest`, `tests/regression/record/k13-path-below-1200.py`.
