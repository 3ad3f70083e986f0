# A handover loses the frames that are held for a guest's unidentified new port

Status: fixed. Severity 3. Found by a developer who read the code. The rest of [unidentified-arrival-port-drops-frames](unidentified-arrival-port-drops-frames.md).

**How it showed:** A migrated guest sent 50 frames, `overlayd` handed over, and the port got its `fe` address within 1 s. All 50 were lost, in 3 of 3 runs. Without the handover, none was. With a port that had that address from the start, a handover after a stop of `overlayd` lost none in one run.

**Cause:** `NewPortHold` kept the frames in its process and its own TAP device, and the successor got neither.

**Fix:** The preparation of a handover passes the device's descriptor and the backlogs. The old process binds no port from then on, so later frames stay in the device's queue.

**Cost:** The 1 s for the port's identification starts again in the successor. Release 0.3.0 holds no such frames, and ignores the new field.

**Test:** `tests/regression/adoption/handover-loses-unidentified-port-frames.py`.
