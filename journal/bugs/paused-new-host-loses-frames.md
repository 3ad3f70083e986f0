# Paused new host loses frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** `overlayd` of a move's new host is paused for 4 s (2.5 s suffices) across the switch-over. Every frame for the VM is lost from the guest's stop until the pause ends, about 780 at 200 frames/s. No timeout has expired, and the old host reaches the controller, so the row in docs/limits.md does not apply.

**Cause:** The old host closed the TAP device with its unread frames 1 to 2 s after the hypervisor's exit, unless it knew of the arrival. It then wrote the VM's further frames to a relay that led nowhere.

**Fix:** At the hypervisor's exit, the old host takes the port off the bridge, moves the unread frames to the front of the port's queue, and closes the device.
The frames for a leaving VM without a port stay in that queue, from which the new host pulls them.

**Rejected:** Keeping the device until the move's timeout would keep its name from a restarted guest for longer.

**Open:** One of six runs after the fix, at a load average of 149, lost the 124 frames from the guest's stop until 0.26 s after the hypervisor's exit.
The old host may not have duplicated the descriptors by then. That is not traced.

**Test:** `tests/regression/record/paused-new-host-loses-frames.py`.
