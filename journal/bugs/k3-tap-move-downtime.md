# A `tap` port loses the frames of a move's downtime

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Cause.** `overlayd` holds the TAP device's file, and the guest uses its network side. A write to the file succeeds whether or not
anything reads the frame there, so the old host has no queue to pass on.

**Why no fix is known.** The old host could keep copies, but would have to know the last frame that the guest took. In the test, the
guest closes a packet socket, which changes nothing about the device. The old host sees the same as for a guest that reads every frame
and then migrates without downtime. Sending the copies repeats frames in one case, and not sending them loses frames in the other.
A guest that holds a TAP file of its own has a queue that can be read back, which is what an adopted port does.

No fix was tried, and no reviewer has checked this argument.

**Test:** `tests/regression/record/k3-tap-move-downtime.py`, an expected failure.
