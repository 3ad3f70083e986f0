# A handover loses the frames that are held for a guest's unidentified new port

Status: open. Severity 3. Found by a developer who read the code. The rest of [unidentified-arrival-port-drops-frames](unidentified-arrival-port-drops-frames.md).

**How it shows:** A migrated guest sent 50 frames, `overlayd` handed over, and the port got its `fe` address within 1 s. All 50 were lost, in 3 of 3 runs. Without the handover, none was. With a port that had that address from the start, a handover after a stop of `overlayd` lost none in one run.

**Cause:** `NewPortHold` keeps the frames in its process and its own TAP device, and the successor gets neither.

**Not tried:** Pass the device's descriptor and the backlogs to the successor.

**Test:** `tests/regression/adoption/handover-loses-unidentified-port-frames.py`, an expected failure.
