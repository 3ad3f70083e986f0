# A guest that restarts during an armed move gets no frame

Open, severity 2. Found at c39a76c2 by an independent model tester of the fixes to moves. Release 0.5.0 does not have it.

**Trigger and result:** While an operator's move is armed, the hypervisor restarts on the old host with its persistent TAP device. The guest gets no frame until it has sent one.

**Cause:** Probably that `release_exited_guests` calls `leave_bridge`, which the return of the port's carrier does not undo.

**Test:** `tests/regression/cloud/restart-in-armed-move-gets-no-frame.py`.
