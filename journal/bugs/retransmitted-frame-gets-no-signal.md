# A frame that an MTU dip drops again after its receiver's crash gets no event

Status: fixed. Severity 2. Found by simulation seed 9349419.

**How it showed:** the MTU fell, the receiver crashed, and its successor requested the lost frames, which were lost again. The MTU rose before the measurement, and they got no event.

**Cause:** an audit ignores a frame without a receipt that fits the MTU and is older than the receiver's process, since the predecessor may have delivered it. A retransmission did not change that age.

**Fix:** the header log records the retransmission, whose request proves that the frame was still missing. A handover of the sender does not pass that time on.

**Test:** `RetransmissionTest.FrameThatAnMtuDipDropsAgainAfterTheReceiversCrashGetsAnEvent`.
