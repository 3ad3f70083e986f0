# Arming or cancelling a move drops frames for the running guest

Status: fixed. Severity 2. Found by the model that fixed migration-overflows-new-tap.

**How it showed:** With default queue lengths, a guest lost frames from its neighbor at `vm move`. Changing `txqueuelen` 20 times
under about 70,000 frames/s lost 1,679 frames with the default qdisc, and 10 with `noqueue`.

**Cause:** Linux deactivates a device while it changes its queue length, and overlayd changed that of a running guest's port.

**Fix:** The classifier diverts the port's frames to a TAP device for that time, and overlayd returns them in order. The change
waits until the port's shaper is empty.

**Cost:** The moving guest's frames wait for the change, and for up to 20 ms behind a shaper. A port whose shaper never empties in
that time keeps its length.

**Test:** `tests/regression/adoption/queue-change-drops-frames.py`.
