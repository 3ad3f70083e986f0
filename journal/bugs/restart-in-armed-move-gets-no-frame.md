# A guest that restarts during an armed move gets no frame

Fixed, severity 2. Found at c39a76c2 by an independent model tester of the fixes to moves. Release 0.5.0 does not have it.

**Trigger and result:** While an operator's move is armed, the hypervisor restarts on the old host with its persistent TAP device. The guest gets no frame until it has sent one.

**Cause:** Since the fix of [paused-new-host-loses-frames](paused-new-host-loses-frames.md), a hypervisor's exit takes a leaving VM's port off the bridge. Only a frame of the guest undid that.

**Fix:** When another process opens the device, `overlayd` returns the port to the bridge.

**Open:** If `overlayd` restarts or is handed over between the exit and the guest's start, the guest still waits for its own first frame or the move's end.

**Test:** `tests/regression/cloud/restart-in-armed-move-gets-no-frame.py`.
